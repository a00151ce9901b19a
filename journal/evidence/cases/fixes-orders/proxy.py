"""The same as ../record/proxy.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../record/proxy.py").read_text())
