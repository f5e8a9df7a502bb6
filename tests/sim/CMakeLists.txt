gridcast_tests(sim USES gridcast_sim)
