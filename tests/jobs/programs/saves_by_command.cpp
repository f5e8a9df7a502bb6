// usage: saves_by_command [SETTING VALUE]... Obeys the files WORD-1, WORD-2 and so on, in turn:
//
//   save      take a step, and save it      confirm   only flush
//   flush     the same, and flush           deadline  set one of 3 s
//   go        keep taking steps and saving  end       exit
#include <algorithm>
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

namespace {

constexpr std::array<std::string_view, 7> kWords = {"",         "save", "flush", "confirm",
                                                    "deadline", "go",   "end"};

int word_of(int command) {
  const auto* const found = std::ranges::find_if(kWords, [&](std::string_view word) {
    return std::filesystem::exists(std::string(word) + '-' + std::to_string(command));
  });
  return found == kWords.end() ? 0 : static_cast<int>(found - kWords.begin());
}

}  // namespace

int main(int count, char** arguments) {
  gridcast::JoinOptions options;
  for (int at = 1; at + 1 < count; at += 2) options.settings[arguments[at]] = arguments[at + 1];
  gridcast::Communicator world = gridcast::join(options);
  std::int64_t step = 0;
  const gridcast::RankState state{{"step", step}};
  gridcast::Outcome outcome = world.restore(state);
  if (outcome) std::cout << "restored step " << step << std::endl;
  if (outcome.error() == gridcast::Error::no_checkpoint) {
    std::cout << "afresh" << std::endl;
    outcome = world.start_over(state);
  }
  for (int command = 1; outcome; std::this_thread::sleep_for(20ms)) {
    std::array told = {word_of(command)};
    outcome = world.broadcast(told, 0);
    const std::string_view word = outcome ? kWords.at(told[0]) : "";
    if (word == "end") return 0;
    if (word == "deadline") world.set_deadline(3s);
    if (word == "save" || word == "flush" || word == "go") {
      ++step;
      outcome = world.save(state);
    }
    if (outcome && (word == "flush" || word == "confirm")) outcome = world.flush();
    if (outcome && !word.empty() && word != "go")
      std::cout << "command " << command++ << " is done" << std::endl;
  }
  std::cerr << outcome << '\n';
  return 1;
}
