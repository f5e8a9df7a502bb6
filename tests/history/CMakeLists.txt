gridcast_tests(history USES gridcast_history)
