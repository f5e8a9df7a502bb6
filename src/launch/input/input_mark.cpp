#include "launch/input/input_mark.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <sstream>

#include "os/descriptor.hpp"
#include "storage/checkpoint_folder.hpp"

namespace gridcast::launch {
namespace {

using storage::OpenFolder;
using State = InputFacts::State;

constexpr std::string_view kMark = storage::CheckpointFolder::kReadsInput;

std::string name_of(const InputFacts& facts) {
  const auto& [length, checksum, is_all] = facts.prefix;
  return fmt::format("{}-{:x}-{:x}-{:x}-{:x}-{:d}-{:x}{}", kMark, facts.since,
                     static_cast<unsigned>(facts.state), facts.head_size, facts.head, facts.is_all,
                     facts.file,
                     length == 0 ? "" : fmt::format("-{:x}-{:x}-{:d}", length, checksum, is_all));
}

std::optional<InputFacts> facts_in(const std::string& name) {
  if (name == kMark) return InputFacts{.state = State::read};  // The mark's first form.
  std::istringstream text(name);
  InputFacts facts;
  unsigned state = 0;
  char dash = 0;
  text.ignore(kMark.size()) >> std::hex >> dash >> facts.since >> dash >> state >> dash >>
      facts.head_size >> dash >> facts.head >> dash >> facts.is_all >> dash >> facts.file;
  text >> dash >> facts.prefix.length >> dash >> facts.prefix.checksum >> dash >>
      facts.prefix.is_all;
  facts.state = static_cast<State>(state);
  return name == name_of(facts) ? std::optional(facts) : std::nullopt;
}

std::map<std::string, InputFacts> marks_in(const OpenFolder& folder) {
  std::map<std::string, InputFacts> marks;
  for (const std::string& name : folder.names_in()) {
    if (const auto facts = facts_in(name)) marks[name] = *facts;
  }
  return marks;
}

}  // namespace

InputFacts InputMark::read(const OpenFolder& folder) {
  InputFacts most;
  for (const auto& [file, facts] : marks_in(folder)) most.add(facts);
  // A pipe that was never read binds no later launcher. Its mark only takes an `empty` back.
  const bool binds = most.state == State::read || most.state == State::empty;
  return binds ? most : InputFacts{most.since};
}

void InputMark::write(const OpenFolder& folder, const InputFacts& facts) {
  const std::map<std::string, InputFacts> marks = marks_in(folder);
  const std::string mark = name_of(facts);
  if (marks.contains(mark)) return;
  const std::filesystem::path path = folder.path_of(mark);
  os::checked(folder.open(mark, O_WRONLY | O_CREAT).get(), path.c_str());
  folder.sync();
  for (const auto& [file, earlier] : marks) {
    if (facts.tells_more_than(earlier)) folder.unlink(file);
  }
}

// Again and again, since the disk may be full, or be replaced.
void InputMark::tend(const InputFacts& known) {
  const Time now = Time::clock::now();
  if (known == InputFacts() || (known == tended_for_ && now < next_try_) || !thread_.wait({}))
    return;
  tended_for_ = known;
  next_try_ = now + std::chrono::seconds(5);
  thread_.post([known, path = named_->folder, run = named_->last_run] {
    const storage::CheckpointFolder folder(path);
    folder.require_run(run);
    write(folder.files(), known);
  });
}

}  // namespace gridcast::launch
