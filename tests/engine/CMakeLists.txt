gridcast_tests(engine QUICK USES gridcast_sim gridcast_history)
