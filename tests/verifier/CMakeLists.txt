gridcast_tests(verifier QUICK USES gridcast_verifier)
