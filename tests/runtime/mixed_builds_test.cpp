// The checksum by which neighbours refuse a node that was built from other sources.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bootstrap/job_config.hpp"
#include "temporary_folder.hpp"

namespace gridcast::runtime {
namespace {

// Of a copy of the sources, after a shell command has changed them.
std::string checksum_after(const std::string& change) {
  const TemporaryFolder copy;
  const std::string script = fmt::format(
      "cd '{0}' && cp -r '{1}/src' '{1}/include' . && {2} && sh '{1}/cmake/protocol-checksum' . "
      ">sum",
      copy.path().string(), SOURCE_DIR, change);
  EXPECT_EQ(std::system(script.c_str()), 0) << change;
  std::string sum;
  std::ifstream(copy.path() / "sum") >> sum;
  return sum;
}

std::string this_build() {
  return bootstrap::JobConfig::from_files(config::read_settings()).terms().at("version");
}

TEST(MixedBuilds, DifferByTheFrameHeaderOrAPublicType) {
  for (const char* change :
       {"sed -i 's/uint32_t route_size/uint64_t route_size/' src/transport/frame.hpp",
        "sed -i 's/enum class Op .*{/& other,/' include/gridcast/*.hpp",
        "echo 'int more;' >> src/plan/plan.cpp"}) {
    EXPECT_NE(checksum_after(change), this_build()) << change;
  }
  const std::string add_text = R"(echo 'auto text = "a // {}";' >> src/grid/map.cpp)";
  EXPECT_NE(checksum_after(fmt::format(fmt::runtime(add_text), 1)),
            checksum_after(fmt::format(fmt::runtime(add_text), 2)));
}

TEST(MixedBuilds, DoNotDifferByCommentsLayoutOrTheVerifier) {
  for (const char* change : {"true", "echo 'int more;' >> src/verifier/verifier.cpp",
                             "sed -i '2i // A \"comment\".' src/*/*.cpp src/verifier/*.hpp",
                             "sed -i 's|;$|;  // Why.|; s/^  /    /' src/transport/frame.hpp"}) {
    EXPECT_EQ(checksum_after(change), this_build()) << change;
  }
}

}  // namespace
}  // namespace gridcast::runtime
