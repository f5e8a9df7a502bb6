gridcast_tests(verifier USES gridcast_verifier)
