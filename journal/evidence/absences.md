# The absence rule: its costs, and the tests that it changed
