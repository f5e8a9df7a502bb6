gridcast_tests(history QUICK USES gridcast_history)
