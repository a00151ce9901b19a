# The rules on absences, clocks and imports, tried

It found [S2200](../bugs/S2200.md) and [S2201](../bugs/S2201.md).
