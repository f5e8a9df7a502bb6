gridcast_tests(sim QUICK USES gridcast_sim)
