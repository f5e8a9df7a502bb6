// Everything that reads a checkpoint's folder: names, envelopes, records, parts and images.
#include <unistd.h>

#include <fstream>

#include "base/invariant.hpp"
#include "checkpoint/state_image.hpp"
#include "input.hpp"
#include "storage/checkpoint_folder.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::fuzz {
namespace {

namespace fs = std::filesystem;

struct Scratch {
  Scratch() {
    folder.files().make();
    folder.files().make_folder(storage::CheckpointFolder::folder_of({}));
  }
  ~Scratch() { fs::remove_all(folder.path()); }
  storage::CheckpointFolder folder{fs::temp_directory_path() /
                                   ("fuzz-checkpoint-" + std::to_string(::getpid()))};
};

std::string text_of(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// An image that fits must be the very one that its state would give, unless it adds a form.
void read_image(const base::Bytes& bytes) {
  std::array<char, 5> field{};
  const RankState state{{"f", field}};
  const checkpoint::StateImage image(state, checkpoint::ImageMemory::real());
  image.require_fit(bytes);
  image.unpack(bytes);
  using Contents = std::vector<std::pair<std::string, std::size_t>>;
  const auto list =
      std::span(bytes).first(bytes.size() - field.size()).subspan(sizeof(std::size_t));
  const std::string name = base::decode<Contents>(list).value().at(0).first;
  GRIDCAST_ASSERT(name.substr(0, name.find('\0')) == "f");
  const RankState saved{{name, field}};
  const checkpoint::StateImage remade(saved, checkpoint::ImageMemory::real());
  base::Bytes again(remade.size());
  remade.pack(again);
  GRIDCAST_ASSERT(again == bytes);
}

// An input that was refused has left its file there.
storage::CheckpointFolder empty_folder_in(const storage::CheckpointFolder& scratch) {
  fs::remove_all(scratch.path() / "alone");
  fs::create_directory(scratch.path() / "alone");
  return storage::CheckpointFolder(scratch.path() / "alone");
}

void read_name(const storage::CheckpointFolder& scratch, Input& input) {
  const storage::CheckpointFolder folder = empty_folder_in(scratch);
  constexpr std::array kKinds = {"run-", "attempt-", "confirmed-", "checkpoint-1", "named-"};
  std::string name = kKinds.at(input.take() % kKinds.size());
  name += text_of(input.bytes(100));
  std::erase_if(name, [](char letter) { return letter == '/' || letter == '\0'; });
  std::ofstream(folder.path() / name).close();
  folder.list();
  folder.room_for_next_checkpoint();
}

// A record's stamp must be that in its name, and the fuzzer would seldom leave one at zero. So the
// file is named after what it holds, and must then be found and read as a launcher does.
template <class Record>
void read_as_newest(const storage::CheckpointFolder& folder, std::span<const std::byte> header) {
  constexpr bool kIsOfRun = std::is_same_v<Record, storage::RunRecord>;
  std::optional<Record> record = base::decode<Record>(header);
  base::Bytes with_no_names(header.begin(), header.end());
  with_no_names.push_back({});
  if (!record && !kIsOfRun) record = base::decode<Record>(with_no_names);
  if (!record) return;
  const storage::CheckpointFolder own = empty_folder_in(folder);
  const std::string name = storage::CheckpointFolder::file_of(record->stamp);
  storage::write_stored_file(own.files(), kIsOfRun ? "named" + name.substr(name.find('-')) : name,
                             header, {});
  if constexpr (kIsOfRun) {
    const storage::RunRecord read = own.read_run_record(own.list().newest_run_record);
    GRIDCAST_ASSERT(read.command == record->command && read.run == record->run);
    GRIDCAST_ASSERT(storage::stamp_of(read.stamp.attempt, read.state()) == record->stamp);
  } else {
    const storage::DiskRecord read = own.read_record(own.list().newest_record);
    GRIDCAST_ASSERT(base::encode(read) == base::encode(*record));
    GRIDCAST_ASSERT(storage::lack_of_majority(read, {}).empty() == read.disk_sets.empty());
  }
}

// A fuzzer guesses no checksum, so most files get a right envelope, which some then have damaged.
void read_file(const storage::CheckpointFolder& folder, Input& input) {
  const std::array files = {storage::CheckpointFolder::file_of(storage::Stamp()),
                            fs::path("named-0-0000000000000000-0"),
                            storage::CheckpointFolder::file_of(storage::PartId())};
  const fs::path& file = files.at(input.take() % files.size());
  const std::size_t offset = input.take();
  const std::span damage = input.bytes(input.take() % 64);
  const std::span header = input.bytes(input.take());
  const std::span body = input.bytes(SIZE_MAX);
  storage::write_stored_file(folder.files(), file, header, body);
  std::fstream(folder.path() / file).seekp(static_cast<std::streamoff>(offset)) << text_of(damage);
  const storage::StoredFile stored = storage::read_stored_file(folder.files(), file);
  GRIDCAST_ASSERT(std::ranges::equal(stored.header, header) || offset < 48);
  GRIDCAST_ASSERT(std::ranges::equal(stored.body, body) || offset < 48);
  if (file == files[0]) {
    folder.read_record({});
  } else if (file == files[1]) {
    folder.read_run_record({});
  } else {
    read_image(folder.read_part({}));
  }
}

}  // namespace
}  // namespace gridcast::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  using namespace gridcast::fuzz;
  using namespace gridcast::storage;
  static const Scratch scratch;
  Input input(data, size);
  const int kind = input.take() % 6;
  if (kind == 0) read_name(scratch.folder, input);
  if (kind == 1) read_as_newest<RunRecord>(scratch.folder, input.bytes(SIZE_MAX));
  if (kind == 2) read_as_newest<DiskRecord>(scratch.folder, input.bytes(SIZE_MAX));
  if (kind > 2) read_file(scratch.folder, input);
  return 0;
} catch (const std::runtime_error&) {
  return 0;  // A file was refused.
} catch (const std::invalid_argument&) {
  return 0;  // An image was.
}
