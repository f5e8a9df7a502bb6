// Joins through an exchange, as the MPI drop-in does, under a global locale that groups digits with
// spaces. Its files are in the working folder.
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <locale>
#include <thread>

namespace {

struct SpacedDigits : std::numpunct<char> {
  char do_thousands_sep() const override { return ' '; }
  std::string do_grouping() const override { return "\3"; }
};

std::vector<std::string> through_files(const std::string& mine) {
  constexpr int kRanks = 4;
  static int round = 0;
  const std::string prefix = std::to_string(++round) + "-";
  const std::string own = prefix + std::getenv("GRIDCAST_RANK");
  std::ofstream(own + ".draft") << mine;
  std::filesystem::rename(own + ".draft", own);
  std::vector<std::string> all;
  for (int rank = 0; rank < kRanks; ++rank) {
    const std::string file = prefix + std::to_string(rank);
    while (!std::filesystem::exists(file))
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    std::getline(std::ifstream(file), all.emplace_back(), '\0');
  }
  return all;
}

}  // namespace

int main() {
  std::locale::global(std::locale(std::locale::classic(), new SpacedDigits));
  return gridcast::join({.exchange = through_files}).barrier() ? 0 : 1;
}
