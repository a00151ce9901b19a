# W725: settings after a `---` were ignored in silence

**Status.** Fixed. Found by an outside tester. Case: second-yaml-document-is-ignored.

**How it showed.** An operator started with a `status_listen` after a `---`, and never opened that port. `doctor` called the settings in order.

**Cause.** `typed.YAML` decoded only the first document.

**Fix.** It refuses any later document that is not empty, and names its line.

**Cost.** An operator with such a file does not start until the line is removed.

**Test.** `TestNoSettingIsLostAfterADocumentsEnd`.
