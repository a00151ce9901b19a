# Large blocks on warm links

**2027-01-08 · holds**

**Result:** Members warm their links while the nodes build, and all send their large bulks from then on. Those whose copies get through trust no leader. Where no copy can come in time, the members say so, and skip the wait.
