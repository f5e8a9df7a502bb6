"""A request's custom operation owns what it uses, and the compiler checks its type."""

from harness import SOURCE, JobTest, main, unsanitized


class OwnedOperations(JobTest):
    def play(self, program: str, scene: str) -> None:
        for shape in ("2x2", "--ranks-per-node", 1), ("1x2", "--ranks-per-node", 2):
            job = self.launch("--grid", *shape, "--", self.program(program), scene)
            output = self.assertEnds(job)
            self.assertNotIn("WRONG", output)
            self.assertEqual(output.count("done"), 4, output)

    def test_a_request_takes_an_operation_that_captures_nothing(self) -> None:
        self.play("owned_operations", "captureless")

    def test_a_table_of_any_form_is_copied(self) -> None:
        self.play("owned_operations", "tables")

    def test_a_request_that_captures_is_refused_unless_it_says_that_it_borrows(self) -> None:
        self.play("owned_operations", "captures")

    def test_a_communicator_can_decline_the_copies_of_all_its_requests(self) -> None:
        self.play("owned_operations", "declined_copies")

    @unsanitized  # They may have a thread of their own.
    def test_a_blocking_call_that_captures_is_refused_only_beside_other_threads(self) -> None:
        self.play("owned_operations", "threads")

    def test_in_c_a_blocking_call_beside_another_thread_needs_its_contexts_size(self) -> None:
        self.play("owned_contexts", "threads")

    def test_in_c_a_context_is_copied_or_borrowed(self) -> None:
        self.play("owned_contexts", "accepted")

    def test_in_c_a_request_whose_context_has_no_size_is_refused(self) -> None:
        self.play("owned_contexts", "refused")

    def test_in_c_a_communicator_can_decline_the_copies_of_all_its_requests(self) -> None:
        self.play("owned_contexts", "declined_copies")


@unsanitized  # Nothing runs, so once is enough.
class OperationTypes(JobTest):
    def errors(self, sums: list[tuple[str, str]], *flags: str) -> list[str]:
        """What the compiler says of sums of these elements with these operations."""
        source = """
            #include <any>
            #include <valarray>
            #include <variant>
            #include "sums_without_rtti.hpp"
            using namespace gridcast;
            struct Depth { double metres; };
            Reduction<Depth> sum_of_depths();
            const auto with_table = [](double a, double b, const auto&) { return a + b; };
            std::vector<double> table;
            struct View { const double* values; int size; };
            struct Hidden { std::vector<double> own; const double* others; };
            struct Numbers { Depth depths[4096]; bool flag; long double scale; Op op; };
        """
        for number, (element, operation) in enumerate(sums):
            source += f"""
                Outcome sum{number}(Communicator& world, std::vector<{element}>& field) {{
                  return world.allreduce(field, field, {operation});
                }}"""
        (self.folder / "sums.cpp").write_text(source)
        folders = f"-I{SOURCE}/include", f"-I{SOURCE}/tests/jobs/libraries"
        compiler = self.spawn("g++", "-std=c++20", "-fsyntax-only", *folders, *flags, "sums.cpp")
        code = compiler.exit_code()
        errors = [line for line in compiler.output().splitlines() if "error: " in line]
        self.assertEqual(code, 1 if errors else 0, compiler.output())
        return errors

    def assert_each_fails(self, sums: list[tuple[str, str]], words: str, *flags: str) -> None:
        errors = self.errors(sums, *flags)
        self.assertEqual([words in error for error in errors], [True] * len(sums), errors)

    def test_an_operation_for_the_buffers_elements_compiles(self) -> None:
        sums = [
            ("Depth", "sum_of_depths()"),
            ("Velocity", "librarys_sum_of_velocities()"),
            ("long", "custom<unsigned long long>(std::plus())"),
            ("double", "custom<double>(with_table, table)"),
            ("double", "custom<double>(with_table, Numbers{})"),
            ("double", "custom<double>(with_table, std::valarray<double>())"),
            ("double", "custom<double>(with_table, table | std::views::reverse)"),
            ("double", "custom<double>(with_table, std::tuple(table, std::optional(1)))"),
            ("double", "custom<double>(with_table, std::map<std::string, double (*)()>())"),
            ("double", "custom<double>(with_table, std::pair(std::complex(1.0), [] {}))"),
        ]
        self.assertEqual(self.errors(sums, "-fno-rtti", "-fno-exceptions"), [])

    def test_an_operation_for_other_elements_does_not_compile_with_or_without_rtti(self) -> None:
        sums = [
            ("long", "custom<int>(std::plus())"),
            ("float", "custom<int>(std::plus())"),
            ("std::complex<double>", "custom<double>(std::plus())"),
            ("std::array<float, 2>", "custom<double>(std::plus())"),
            ("std::array<double, 2>", "custom<long double>(std::plus())"),
            ("Depth", "custom<double>(with_table, table).borrowing()"),
            ("Velocity", "sum_of_depths()"),
            ("Velocity", "librarys_sum_of_doubles()"),
            ("Depth", "librarys_sum_of_velocities()"),
        ]
        for flag in "-frtti", "-fno-rtti":
            self.assert_each_fails(sums, "must be the buffers' element type", flag)

    def test_a_table_that_only_points_to_its_values_does_not_compile(self) -> None:
        tables = [
            "table.data()",
            "table.begin()",
            "std::ref(table)",
            "std::array{std::span(table)}",
            "std::tie(table, table)",
            "std::pair(std::span(table), 1)",
            "std::optional(std::span(table))",
            "std::variant<int, double*>()",
            "std::map<int, double*>()",
            "std::make_shared<double>()",
            "std::function<double()>()",
            "View{table.data(), 1}",
            "Hidden{table, table.data()}",
            "std::any(table.data())",
            "[&field] { return field[0]; }",
        ]
        sums = [("double", f"custom<double>(with_table, {table})") for table in tables]
        self.assert_each_fails(sums, "the values, not pointers to them")


if __name__ == "__main__":
    main()
