#include "storage/stored_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <memory>

#include "base/checksum.hpp"
#include "os/descriptor.hpp"

namespace gridcast::storage {
namespace {

constexpr std::array<char, 8> kMagic = {'G', 'R', 'I', 'D', 'C', 'A', 'S', 'T'};
constexpr std::uint64_t kVersion = 1;
constexpr std::size_t kPiece = std::size_t{8} << 20;

static_assert(std::endian::native == std::endian::little);
struct Envelope {
  std::array<char, 8> magic = kMagic;
  std::uint64_t version = kVersion;
  std::uint64_t header_size = 0;
  std::uint64_t header_checksum = 0;
  std::uint64_t body_size = 0;
  std::uint64_t body_checksum = 0;
};

void require_written(int error, const std::filesystem::path& path) {
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

void sync(const os::Descriptor& open, const std::filesystem::path& path) {
  require_written(::fsync(open.get()) == 0 ? 0 : errno, path);
}

// Each whole piece starts on its way to the disk while the next is copied. That is only a hint.
void write_at(const os::Descriptor& out, std::size_t offset, std::span<const std::byte> bytes,
              const std::filesystem::path& path, const OnProgress& on_progress = {}) {
  while (!bytes.empty()) {
    const std::size_t most = std::min(bytes.size(), kPiece - offset % kPiece);
    const ssize_t size = ::pwrite(out.get(), bytes.data(), most, static_cast<off_t>(offset));
    require_written(size < 0 ? errno : 0, path);
    bytes = bytes.subspan(size);
    offset += size;
    if (offset % kPiece == 0)
      ::sync_file_range(out.get(), static_cast<off_t>(offset - kPiece), kPiece,
                        SYNC_FILE_RANGE_WRITE);
    if (on_progress) on_progress();
  }
}

// This leaves little for the sync, which shows no progress. Each error is reported only once, so
// the sync would not repeat one.
void await_pieces(const os::Descriptor& out, std::size_t size, const std::filesystem::path& path,
                  const OnProgress& on_progress) {
  for (std::size_t offset = 0; offset + kPiece <= size; offset += kPiece) {
    if (::sync_file_range(out.get(), static_cast<off_t>(offset), kPiece,
                          SYNC_FILE_RANGE_WAIT_BEFORE) != 0) {
      const bool is_unknown = errno == ENOSYS || errno == EOPNOTSUPP || errno == EINVAL;
      require_written(is_unknown ? 0 : errno, path);
    }
    on_progress();
  }
}

[[noreturn]] void fail_to_read() {
  if (errno == ENOENT) throw std::runtime_error("is missing");
  throw std::system_error(errno, std::generic_category(), "cannot be read");
}

void require_whole(bool is_whole) {
  if (!is_whole) throw std::runtime_error("is damaged");
}

void read_all(const os::Descriptor& in, std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = ::read(in.get(), bytes.data(), bytes.size());
    if (size < 0) fail_to_read();
    require_whole(size > 0);
    bytes = bytes.subspan(size);
  }
}

void read_at(const os::Descriptor& in, std::size_t offset, std::span<std::byte> bytes) try {
  if (::lseek(in.get(), static_cast<off_t>(offset), SEEK_SET) < 0) fail_to_read();
  read_all(in, bytes);
} catch (const std::system_error& error) {
  throw std::runtime_error(error.what());
}

base::Bytes read_checked(const os::Descriptor& in, std::size_t size, std::uint64_t checksum) {
  base::Bytes bytes(size);
  read_all(in, bytes);
  require_whole(base::checksum(bytes) == checksum);
  return bytes;
}

Envelope read_envelope(const os::Descriptor& in) {
  struct stat status {};
  if (!in || ::fstat(in.get(), &status) != 0) fail_to_read();
  Envelope envelope;
  read_all(in, std::as_writable_bytes(std::span(&envelope, 1)));
  require_whole(envelope.magic == kMagic);
  if (envelope.version != kVersion) {
    throw std::runtime_error(
        fmt::format("is of version {}, which needs a later release", envelope.version));
  }
  const auto size = static_cast<std::uint64_t>(status.st_size);
  require_whole(envelope.header_size <= size && envelope.body_size <= size &&
                sizeof envelope + envelope.header_size + envelope.body_size == size);
  return envelope;
}

std::uint64_t birth_in(const struct statx& status) {
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  const auto seconds = static_cast<std::uint64_t>(status.stx_btime.tv_sec);
  return seconds * 1'000'000'000 + status.stx_btime.tv_nsec;
}

std::optional<FileOrigin> origin_of(const os::Descriptor& open, const OpenFolder& within,
                                    const OpenFolder::Name& name) {
  const os::Descriptor above = within.open(name.parent_path(), O_PATH);
  struct statx file {};
  struct statx folder {};
  if (!above || ::statx(open.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &file) != 0 ||
      ::statx(above.get(), "", AT_EMPTY_PATH, STATX_BTIME, &folder) != 0) {
    return std::nullopt;
  }
  struct statx disk {};
  if (::statx(above.get(), "disk", 0, STATX_BTIME, &disk) != 0 && errno != ENOENT)
    return std::nullopt;
  return FileOrigin{file.stx_ino, birth_in(file), birth_in(folder), birth_in(disk)};
}

os::Descriptor create(const OpenFolder& folder, const OpenFolder::Name& name) {
  os::Descriptor out = folder.open(name, O_WRONLY | O_CREAT | O_TRUNC);
  const int error = out ? 0 : errno;
  require_written(error, folder.path_of(name));
  return out;
}

void write_envelope(const os::Descriptor& out, const std::filesystem::path& file,
                    std::span<const std::byte> header, std::size_t body_size,
                    std::uint64_t body_checksum) {
  const Envelope envelope{.header_size = header.size(),
                          .header_checksum = base::checksum(header),
                          .body_size = body_size,
                          .body_checksum = body_checksum};
  write_at(out, 0, std::as_bytes(std::span(&envelope, 1)), file);
}

void fill(const os::Descriptor& out, const std::filesystem::path& file,
          std::span<const std::byte> header, std::span<const std::byte> body,
          const OnProgress& on_progress = {}) {
  // The envelope comes last, so that the disk is at work while the checksum is made.
  write_at(out, sizeof(Envelope), header, file);
  write_at(out, sizeof(Envelope) + header.size(), body, file, on_progress);
  write_envelope(out, file, header, body.size(), base::checksum(body));
  if (on_progress) await_pieces(out, body.size(), file, on_progress);
  sync(out, file);
  if (on_progress) on_progress();
}

}  // namespace

// Of two machines that share a folder, only one may be told of births.
bool StoredFile::is_copy() const {
  std::optional<FileOrigin> seal = base::decode<FileOrigin>(body);
  if (base::Bytes first_form = body; !seal) {
    first_form.push_back({});  // It has no `disks_birth`.
    seal = base::decode<FileOrigin>(first_form);
  }
  if (!seal) return false;
  const auto differ = [](auto one, auto other) { return one != 0 && other != 0 && one != other; };
  if (differ(seal->birth, origin.birth) || differ(seal->folders_birth, origin.folders_birth) ||
      differ(seal->disks_birth, origin.disks_birth)) {
    return true;
  }
  // Inodes may be numbered anew at each mount. Births that are all alike may be made up.
  const bool births_tell = origin.birth != 0 && origin.birth != origin.folders_birth &&
                           seal->birth == origin.birth && seal->folders_birth != 0 &&
                           origin.folders_birth != 0;
  return seal->inode != origin.inode && !births_tell;
}

void write_stored_file(const OpenFolder& folder, const OpenFolder::Name& name,
                       std::span<const std::byte> header, std::span<const std::byte> body,
                       const OnProgress& on_progress) {
  fill(create(folder, name), folder.path_of(name), header, body, on_progress);
}

void write_sealed_file(const OpenFolder& folder, const OpenFolder::Name& name,
                       std::span<const std::byte> header) {
  const std::filesystem::path file = folder.path_of(name);
  const os::Descriptor out = create(folder, name);
  const std::optional<FileOrigin> origin = origin_of(out, folder, name);
  require_written(origin ? 0 : errno, file);
  fill(out, file, header, base::encode(origin.value()));
}

StoredFile read_stored_file(const OpenFolder& folder, const OpenFolder::Name& name) {
  const os::Descriptor in = folder.open(name, O_RDONLY);
  const Envelope envelope = read_envelope(in);
  const std::optional<FileOrigin> origin = origin_of(in, folder, name);
  if (!origin) fail_to_read();
  return {read_checked(in, envelope.header_size, envelope.header_checksum),
          read_checked(in, envelope.body_size, envelope.body_checksum), *origin};
}

bool may_be_stored_file(const OpenFolder& folder, const OpenFolder::Name& name) {
  const std::optional<struct stat> status = folder.status(name);
  if (status && !S_ISREG(status->st_mode)) return false;
  const os::Descriptor in = folder.open(name, O_RDONLY);
  std::remove_const_t<decltype(kMagic)> magic{};
  return !in || ::read(in.get(), magic.data(), magic.size()) < 0 || magic == kMagic;
}

OpenStoredFile::OpenStoredFile(const OpenFolder& folder, const OpenFolder::Name& name) try
    : in_(folder.open(name, O_RDONLY)) {
  const Envelope envelope = read_envelope(in_);
  header_ = read_checked(in_, envelope.header_size, envelope.header_checksum);
  body_size_ = envelope.body_size;
  body_checksum_ = envelope.body_checksum;
} catch (const std::system_error& error) {
  throw std::runtime_error(error.what());
}

base::Bytes OpenStoredFile::peek(std::size_t offset, std::size_t size) const {
  require_whole(offset <= body_size_ && size <= body_size_ - offset);
  base::Bytes bytes(size);
  read_at(in_, sizeof(Envelope) + header_.size() + offset, bytes);
  return bytes;
}

void OpenStoredFile::read_body(const std::function<void(std::span<const std::byte>)>& take) const {
  constexpr std::size_t kFitsTheCache = std::size_t{512} << 10;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> sum(XXH3_createState(),
                                                                     XXH3_freeState);
  if (!sum) throw std::bad_alloc();
  XXH3_64bits_reset(sum.get());
  base::Bytes room(std::min(body_size_, kFitsTheCache));
  for (std::size_t offset = 0; offset < body_size_; offset += room.size()) {
    const auto piece = std::span(room).first(std::min(room.size(), body_size_ - offset));
    read_at(in_, sizeof(Envelope) + header_.size() + offset, piece);
    XXH3_64bits_update(sum.get(), piece.data(), piece.size());
    take(piece);
  }
  require_whole(XXH3_64bits_digest(sum.get()) == body_checksum_);
}

void OpenStoredFile::copy_to(const OpenFolder& folder, const OpenFolder::Name& name,
                             std::span<const std::byte> header) const {
  if (header.empty()) header = header_;
  const std::filesystem::path file = folder.path_of(name);
  const os::Descriptor out = create(folder, name);
  write_at(out, sizeof(Envelope), header, file);
  std::size_t offset = sizeof(Envelope) + header.size();
  read_body([&](std::span<const std::byte> piece) {
    write_at(out, offset, piece, file);
    offset += piece.size();
  });
  write_envelope(out, file, header, body_size_, body_checksum_);
  sync(out, file);
}

void replace_file(const OpenFolder& folder, const OpenFolder::Name& name,
                  const std::function<void(const OpenFolder::Name&)>& write) {
  const auto draft = name.parent_path() / fmt::format("{}{:016x}", kDraftPrefix, random_name());
  try {
    write(draft);
    const int error = folder.rename(draft, name) ? 0 : errno;
    require_written(error, folder.path_of(name));
  } catch (const std::runtime_error&) {
    folder.unlink(draft);
    throw;
  }
}

std::uint64_t random_name() {
  std::uint64_t name = 0;
  while (name == 0) os::checked(::getentropy(&name, sizeof name), "getentropy");
  return name;
}

}  // namespace gridcast::storage
