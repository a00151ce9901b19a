"""The same as ../chain/lib.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../chain/lib.py").read_text())
