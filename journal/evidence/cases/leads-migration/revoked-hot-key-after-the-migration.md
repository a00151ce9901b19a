Restored witnesses have lost the revocation of a hot key. After the migration, its thief tries each command that needs no guardian.
