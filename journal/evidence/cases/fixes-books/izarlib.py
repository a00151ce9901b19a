"""The same as ../fixes-customers/izarlib.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../fixes-customers/izarlib.py").read_text())
