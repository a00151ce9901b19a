"""The same as ../record/lib.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../record/lib.py").read_text())
