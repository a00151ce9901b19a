"""The same as ../keys/client.py."""
import pathlib

exec((pathlib.Path(__file__).parent / "../keys/client.py").read_text())
