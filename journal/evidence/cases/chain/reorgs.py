"""The same as ../keys/reorgs.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../keys/reorgs.py").read_text())
