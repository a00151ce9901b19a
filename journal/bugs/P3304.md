# P3304: `--outside FOLDER` printed a password, and refused the deposit tool's folder

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: outside-folder-prints-a-password, deposit-tools-folder-is-refused.

**How it showed.** A password of digits beside its keystore was taken for an index, sent to the beacon node, and printed. A folder with leanXMSS keystores was refused, by `pool import` too, with no word on why.

**Cause.** Every file of a folder was read as a list, and every encrypted JSON file as a BLS keystore.

**Fix.** Files that are named after a keystore, or like a password, are passed over, and so are leanXMSS keystores with their companions. A note says so. No index is read beside a keystore, or from a file that is named like a password.

**Cost.** A list of indices cannot share a folder with keystores.

**Test.** `TestAFolderOfKeystoresGivesOnlyItsBLSKeys` and `TestKeystoresInClientsFolders`.
