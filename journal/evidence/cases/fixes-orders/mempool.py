"""The same as ../geth/lib.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../geth/lib.py").read_text())
