gridcast_tests(plan USES gridcast_plan)
