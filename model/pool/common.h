/* What the models of the pool share. Each model is one loop, and each turn of that loop is one atomic step. */

#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* A set of small numbers is a bit mask. */
#define only(number) (1 << (number))
#define has(set, number) ((set) >> (number) & 1)
#define add(set, number) set = (set) | only(number)
#define remove(set, number) set = (set) & ~only(number)

/* Each property is a variable with a name. A weakening may break several, so check.sh can ask for just one PROPERTY. */
#ifdef PROPERTY
#define check(property, condition) property = (condition); assert(PROPERTY); property = true
#else
#define check(property, condition) property = (condition); assert(property)
#endif

/* A search with a GOAL_ switch must break this property. That shows that the goal's case comes up. */
bool goal_unreached = true;
#define goal(condition) check(goal_unreached, !(condition))

/* A step that the rules forbid changes nothing. The label done is at the end of the step. */
#define require(condition) if :: (condition) :: !(condition) -> goto done fi

/* Sorting members that are alike merges states. check.sh asks for that, but a counterexample reads better without. */
#ifdef SYMMETRY
c_code {
	static size_t sortedSize;
	static int compareBytes(const void *a, const void *b) { return memcmp(a, b, sortedSize); }
}
#define sort(array) c_code { \
	sortedSize = sizeof now.array[0]; \
	qsort(now.array, sizeof now.array / sortedSize, sortedSize, compareBytes); \
}
#else
#define sort(array) skip
#endif
