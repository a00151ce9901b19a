"""The same as ../fixes-halts/mixed-releases.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../fixes-halts/mixed-releases.py").read_text())
