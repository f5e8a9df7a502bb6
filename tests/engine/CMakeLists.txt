gridcast_tests(engine USES gridcast_sim)
