"""The same as ../fixes-money/nodes.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../fixes-money/nodes.py").read_text())
