// Package mpc lets four members compute a leanXMSS key's hash chains, so that none of them learns a value below the tops.
// One member may lie. Each of the others then ends with the right masked rows, or with an error. All links must be private.
//
// Each secret bit is x = v ^ a ^ b ^ u. There are four roles, and each lacks one term:
//
//	the checker   holds v, a, b
//	the first     holds v, a, u, and works on m = v ^ u
//	the second    holds v, b, u, and works on m
//	the supplier  holds a, b, u
//
// Only Keccak's step chi is not linear. With l = a ^ b, chi(x) = chi(m) ^ chi(l) ^ cross(m, l). A round draws new terms
// a', b' and u', and a pad r that the second lacks. It sends four messages, each of one bit for each bit of the state:
//
//	g  = chi(l) ^ l' ^ r    supplier to second
//	y1 = cross(m, a) ^ r    first to second
//	y2 = cross(m, b) ^ g    second to first; now m' = chi(m) ^ y1 ^ y2
//	v' = m' ^ u'            second to checker
//
// Each message can be checked by the three roles that did not send it:
//
//	g       the checker computes it too
//	v'      the first computes it too
//	y1, y2  their receiver's y1 ^ y2 must be the checker's cross(v, l) ^ chi(l) ^ l', plus the supplier's cross(u, l)
//
// For a check, each role sends the checker only a tag of its part. The tag is a linear hash, under a key that the
// message's sender lacks. Nothing is opened until the checker has found that all tags of a batch add up to zero.
//
// Why it is private: each message has a fresh pad that its receiver lacks, whatever was sent before. So have the tags
// that the checker could not compute itself.
//
// Why it is sound: up to a liar's first wrong message, all honest values are right. So that message adds a difference to
// its check, whatever the secrets are. The liar cannot tell that difference's tag, but for a chance under 2^-110.
// The checker sends nothing during the rounds, so if it is the liar, the rows are right whatever it says.
//
// The construction has no proof, and has had no audit.
package mpc
