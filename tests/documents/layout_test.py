"""The rules of the source tree that a compiler does not enforce."""
import collections
import re
import subprocess

from processes import SOURCE, ProcessTest, main

TYPE = re.compile(r"^(?:class|struct|enum class|enum|using|concept) (?:\[\[\w+\]\] |GRIDCAST_API )*"
                  r"([A-Z]\w*)\b(?!;|::)", re.M)


class Layout(ProcessTest):
    def test_no_two_headers_declare_a_type_of_one_name(self):
        headers = collections.defaultdict(set)
        for folder in "audit", "include", "src", "tests":
            for header in (SOURCE / folder).rglob("*.hpp"):
                for name in TYPE.findall(header.read_text()):
                    headers[name].add(str(header.relative_to(SOURCE)))
        self.assertIn("Communicator", headers)
        self.assertEqual({name: files for name, files in headers.items() if len(files) > 1}, {})

    def test_an_include_of_a_layer_that_is_not_named_is_refused(self):
        (self.folder / "binding.cpp").write_text('#include "engine/node.hpp"\n')
        check = [SOURCE / "cmake/check-includes", SOURCE / "src", self.folder, "client"]
        refused = subprocess.run(check, capture_output=True, text=True, check=False)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("may not use the layer engine", refused.stderr)
        subprocess.run([*check, "engine"], check=True)


if __name__ == "__main__":
    main()
