#include "launch/input_mark.hpp"

#include <fstream>

#include "storage/stored_file.hpp"

namespace gridcast::launch {

// Again and again, since the disk may be full, or be mounted late.
void InputMark::tend(InputFacts::State known) {
  using State = InputFacts::State;
  const Time now = Time::clock::now();
  if ((known == tended_for_ && now < next_try_) || !thread_.wait({})) return;
  tended_for_ = known;
  next_try_ = now + std::chrono::seconds(known == State::unknown ? 1 : 60);
  thread_.post([known, file = file_, is_there = is_there_] {
    *is_there = exists(file);
    if (*is_there && known == State::empty) remove(file);
    if (!*is_there && known == State::read && std::ofstream(file).is_open())
      storage::sync_folder(file.parent_path());
  });
}

}  // namespace gridcast::launch
