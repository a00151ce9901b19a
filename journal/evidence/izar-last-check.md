# The last check under Izar

[One command](cases/promises/izar/README.md) makes it. The verdicts follow once it has been repeated on the final commit.
