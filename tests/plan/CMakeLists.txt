gridcast_tests(plan QUICK USES gridcast_verifier)
