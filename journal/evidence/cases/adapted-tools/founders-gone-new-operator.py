"""Once a migrated pool's founders are gone, a new operator takes a seat."""
from lib import *
def scenario(w):
    keys = w.pool_without_founders()
    w.cli(NEW, "ivan", "init", "--name", "ivan", "--address", f"127.0.0.1:{free_port()}", "--beacon", w.url, "--capacity", "100", "--label", "provider=ivan")
    w.cli(NEW, "ivan", "serve", "pool/definition.json", "--relay", "grace/record.json")
    w.start(NEW, "ivan")
    w.guarded(NEW, "add", "ivan/record.json")
    return w.guarded(NEW, "replace", "heidi", must=False)[0] != 0 or not w.attests(keys)
main(scenario)
