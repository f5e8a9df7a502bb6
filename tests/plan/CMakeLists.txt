gridcast_tests(plan USES gridcast_verifier)
