#include "launch/input/standard_input.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::launch {

namespace {

using State = InputFacts::State;

bool may_be_the_same(const InputFacts& own, const InputFacts& known) {
  if (known.state == State::may_come) return own.state != State::empty;
  if (known.state < State::unread) return true;
  if (own.state < State::unread || known.head_size == 0) return own.state >= State::unread;
  if (own.file != 0 && known.file != 0 && known.prefix.length != 0 && own.prefix != known.prefix)
    return false;
  return own.head == known.head && (own.file == known.file || own.file == 0 || known.file == 0);
}

// One more shows an input that goes on where the known one has ended.
std::size_t bytes_to_compare(const InputFacts& known) {
  return known.head_size + (known.is_all ? 1 : 0);
}

std::string read_file(off_t offset, std::size_t most) {
  std::string bytes(most, '\0');
  bytes.resize(std::max<ssize_t>(::pread(STDIN_FILENO, bytes.data(), most, offset), 0));
  return bytes;
}

// Of at most `most` bytes. It is shorter if the file ends, or cannot be read.
InputPrefix prefix_of_file(off_t offset, std::uint64_t most) {
  constexpr std::uint64_t kPiece = 1 << 20;
  base::RunningChecksum sum;
  std::uint64_t length = 0;
  for (bool has_more = true; has_more && length < most;) {
    const std::string piece =
        read_file(offset + static_cast<off_t>(length), std::min(kPiece, most - length));
    sum.add(std::as_bytes(std::span(piece)));
    length += piece.size();
    has_more = !piece.empty();
  }
  return {length, sum.value(), length < most};
}

bool file_begins_with(const InputPrefix& prefix, off_t offset) {
  return prefix_of_file(offset, prefix.length + (prefix.is_all ? 1 : 0)) == prefix;
}

}  // namespace

StandardInput& StandardInput::of_this_process() {
  static StandardInput input;
  return input;
}

// Only a terminal's foreground group may read it, so that counts as no input.
StandardInput::StandardInput() : is_terminal_(::isatty(STDIN_FILENO) != 0) {
  constexpr off_t kMostCompared = 16 << 20;
  struct stat status {};
  if (is_terminal_ || ::fstat(STDIN_FILENO, &status) != 0) return;
  if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) {
    stream_.emplace(S_ISSOCK(status.st_mode));
    return;
  }
  first_offset_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  const off_t size = status.st_size - first_offset_;
  const std::string bytes =
      read_file(first_offset_, std::clamp<off_t>(size, KeptStream::kHeadBytes, kMostCompared));
  if (S_ISREG(status.st_mode)) {
    file_size_ = status.st_size;
    file_changed_at_ = status.st_ctim;
    first_bytes_ = {bytes.size(), base::checksum(bytes)};
    whole_file_ = prefix_of_file(first_offset_, std::max<off_t>(size, 0));
    whole_file_.is_all = true;
  }
  file_head_ = bytes.substr(0, KeptStream::kHeadBytes);
  file_checksum_ = base::checksum(fmt::format("{} {}", size, base::checksum(bytes))) | 1;
}

InputFacts StandardInput::own_facts(std::size_t head_size) {
  KeptStream::Progress now = {.head = file_head_, .has_ended = true, .offered = whole_file_};
  if (stream_) now = stream_->progress();
  // No offset would show that a file was mapped, or opened as /dev/stdin.
  if (!file_head_.empty()) now.was_read = true;
  if (now.head.empty()) return {.state = now.has_ended ? State::empty : State::may_come};
  const std::string head = now.head.substr(0, head_size);
  return {.state = now.was_read ? State::read : State::unread,
          .head_size = head.size(),
          .head = base::checksum(head),
          .is_all = now.has_ended && head.size() < head_size,
          .file = file_checksum_,
          .prefix = now.offered};
}

InputFacts StandardInput::learn(const InputFacts& heard) {
  const std::scoped_lock lock(mutex_);
  known_.add(heard);
  const bool has_none = known_.state == State::empty;
  if (has_none && was_given_ && stream_) stream_->end_if_idle();
  if (was_given_ || (is_offered_ && !has_none)) {
    InputFacts own = was_given_ ? own_facts() : as_offered();
    own.since = known_.since;
    known_.add(own);
  }
  return known_;
}

InputFacts StandardInput::as_offered() {
  InputFacts own = own_facts();
  own.state = std::min(own.state, State::unread);
  return own;
}

void StandardInput::offer() {
  const std::scoped_lock lock(mutex_);
  is_offered_ = true;
}

os::Descriptor StandardInput::open_afresh() {
  const InputFacts known = learn();
  const InputFacts own = own_facts(bytes_to_compare(known));
  const std::scoped_lock lock(mutex_);
  if (!may_be_the_same(own, known)) {
    if (known.state != State::read && known.file == 0) return {};
    if (known.state != State::read)
      throw NoInput("this machine's is not the first host's. Give every machine the same");
    throw NoInput(NoInput::kNotAsBefore);
  }
  const bool was_a_pipe = known.file == 0 && known.prefix.length != 0;
  if (file_size_ && was_a_pipe && !file_begins_with(known.prefix, first_offset_)) {
    has_file_differed_ = true;
    throw NoInput(NoInput::kNotAsBefore);
  }
  was_given_ = true;
  if (stream_) {
    if (os::Descriptor pipe = stream_->open_afresh(known.prefix)) return pipe;
    throw NoInput(fmt::format(
        "that is a pipe of which over {} MiB have been read, or which has another reader. Give it "
        "as a file",
        KeptStream::kMostKept >> 20));
  }
  if (is_terminal_)
    return os::Descriptor(os::checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
  if (file_size_ && has_file_changed())
    throw NoInput("that file has been changed. Give each job a file of its own");
  ::lseek(STDIN_FILENO, first_offset_, SEEK_SET);
  return os::Descriptor(os::checked(::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "dup"));
}

// The launcher stands still meanwhile, so it reads all of a long file only if that was touched.
bool StandardInput::has_file_changed() const {
  const auto [size, checksum] = first_bytes_;
  struct stat now {};
  if (::fstat(STDIN_FILENO, &now) != 0 || now.st_size != file_size_ ||
      base::checksum(read_file(first_offset_, size)) != checksum) {
    return true;
  }
  const bool was_touched = now.st_ctim.tv_sec != file_changed_at_.tv_sec ||
                           now.st_ctim.tv_nsec != file_changed_at_.tv_nsec;
  return was_touched && !file_begins_with(whole_file_, first_offset_);
}

bool StandardInput::is_another(const InputFacts& known) {
  if (known.state != State::read) return false;
  const std::scoped_lock lock(mutex_);
  return has_file_differed_ || has_differed() ||
         !may_be_the_same(own_facts(bytes_to_compare(known)), known);
}

bool StandardInput::has_differed() { return stream_ && stream_->progress().differs; }

bool StandardInput::is_late() {
  if (!stream_) return false;
  const KeptStream::Progress now = stream_->progress();
  return !now.has_ended && now.head.size() < learn().head_size;
}

void StandardInput::drain() {
  if (stream_) stream_->drain();
}

}  // namespace gridcast::launch
