// Runs bash scripts as a user would: in an empty folder, with `gridcast` on the PATH.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <random>

namespace gridcast::launch {

class Shell : public testing::Test {
 protected:
  struct Result {
    int code = 0;
    std::string output;  // With standard error.
  };

  Shell() { std::filesystem::create_directories(folder_ / "tmp"); }
  ~Shell() override { std::filesystem::remove_all(folder_); }

  // $A, $B, $C and $D are hosts that no other test uses, and `await TEST...` polls a condition.
  Result run(const std::string& script) const {
    std::ofstream(folder_ / "script") << fmt::format(
        "cd {0}; export TMPDIR=$PWD/tmp PATH={1}:$PATH\n"
        "A={2}.1 B={2}.2 C={2}.3 D={2}.4; (umask 077; head -c 32 /dev/urandom > key)\n"
        "await() {{ for _ in $(seq 1200); do eval \"$*\" && return; sleep 0.05; done; "
        "echo \"never: $*\"; return 1; }}; export -f await\n{3}",
        folder_.string(), GRIDCAST_BUILD, fmt::format("127.255.{}", 1 + draw_ % 254), script);
    const int status = std::system(
        fmt::format("bash {0}/script </dev/null >{0}/output 2>&1", folder_.string()).c_str());
    std::ifstream in(folder_ / "output");
    return {WEXITSTATUS(status), {std::istreambuf_iterator<char>(in), {}}};
  }

  std::string port() const { return fmt::format("--port {}", 10000 + draw_ / 254 % 9000); }
  // The options of one machine among `hosts`.
  std::string among(const std::string& hosts) const {
    return fmt::format("--hosts {} --key-file key {}", hosts, port());
  }

 private:
  std::uint32_t draw_ = std::random_device()();
  std::filesystem::path folder_ = fmt::format("{}launch-test-{}", testing::TempDir(), draw_);
};

}  // namespace gridcast::launch
