#include "config/key.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/invariant.hpp"
#include "os/descriptor.hpp"
#include "os/unavailable.hpp"

namespace gridcast::config {
namespace {

static_assert(crypto_auth_BYTES == sizeof(Digest) && crypto_auth_KEYBYTES == sizeof(Digest));

constexpr std::string_view kSpaces = " \t\r\n";

const unsigned char* chars(std::span<const std::byte> bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Random bytes look like text less than once in a million times.
bool is_text(std::string_view secret) {
  return std::ranges::all_of(secret, [](char it) {
    return (it >= ' ' && it <= '~') || kSpaces.find(it) != std::string_view::npos;
  });
}

// Text holds fewer random bits than bytes: 4 a digit in hexadecimal, and about 6 otherwise.
bool is_short_text(std::string_view secret) {
  secret = secret.substr(0, secret.find_last_not_of(kSpaces) + 1);
  if (!is_text(secret)) return false;
  const bool hexadecimal = secret.find_first_not_of("0123456789abcdefABCDEF") == secret.npos;
  return secret.size() * (hexadecimal ? 4 : 6) < 128;
}

void start_sodium() { GRIDCAST_ASSERT(sodium_init() >= 0); }

}  // namespace

Key::Key(std::span<const std::byte> secret) {
  start_sodium();
  crypto_generichash(bytes_.data(), bytes_.size(), chars(secret), secret.size(), nullptr, 0);
}

std::string Key::read_secret(const std::filesystem::path& file) {
  constexpr std::size_t kShortest = 16;
  // Random bytes have more, even when written in hexadecimal.
  constexpr std::size_t kFewestValues = 8;
  const auto refuse = [&file](const std::string& why) {
    throw std::invalid_argument("the key file " + file.string() + " " + why);
  };
  const std::string advice = "; make one with: (umask 077; head -c 32 /dev/urandom > FILE)";

  // What is judged must be what is read, even if the name is given to another file meanwhile.
  const os::Descriptor in(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  std::string secret(4096, '\0');
  const ssize_t size = ::read(in.get(), secret.data(), secret.size());
  struct stat opened {};
  struct stat named {};  // The symbolic link, if it is one.
  if (size < 0 || ::fstat(in.get(), &opened) != 0 || ::lstat(file.c_str(), &named) != 0) {
    throw std::invalid_argument("cannot read the key file " + file.string());
  }
  if (opened.st_uid != ::geteuid() || (named.st_uid != ::geteuid() && named.st_uid != 0)) {
    refuse("belongs to another user" + advice);
  }
  secret.resize(size);
  if (secret.size() < kShortest) refuse("holds under 16 bytes" + advice);
  if (std::set(secret.begin(), secret.end()).size() < kFewestValues) {
    refuse("is not random" + advice);
  }
  if (is_short_text(secret)) refuse("is too short a text to hold 16 random bytes" + advice);
  if ((opened.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    refuse("is open to other users; chmod 600 it, and replace it if anyone may have read it");
  }
  return secret;
}

Key Key::of_secret(std::string secret) {
  // A key that is pasted on each machine ends as that machine's editor likes.
  if (is_text(secret)) secret.erase(secret.find_last_not_of(kSpaces) + 1);
  return Key(std::as_bytes(std::span(secret)));
}

void Key::create_file(const std::filesystem::path& file) {
  const Digest secret = random_digest();
  create_file(file, std::string(secret.begin(), secret.end()));
}

void Key::create_file(const std::filesystem::path& file, std::string_view secret) {
  const int out = ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  const bool written = out >= 0 && ::write(out, secret.data(), secret.size()) == std::ssize(secret);
  const std::string reason = std::strerror(errno);
  if (out >= 0) ::close(out);
  if (!written) throw os::Unavailable("cannot create " + file.string() + ": " + reason);
}

Digest Key::sign(std::span<const std::byte> message) const {
  Digest signature{};
  crypto_auth(signature.data(), chars(message), message.size(), bytes_.data());
  return signature;
}

bool Key::signed_it(std::span<const std::byte> message,
                    std::span<const std::byte> signature) const {
  return signature.size() == crypto_auth_BYTES &&
         crypto_auth_verify(chars(signature), chars(message), message.size(), bytes_.data()) == 0;
}

// Keyed BLAKE2b, where signatures are HMAC-SHA-512, so that no signed message can reveal one.
Digest Key::derive(std::string_view purpose, std::span<const std::byte> context) const {
  std::array<unsigned char, crypto_generichash_blake2b_PERSONALBYTES> personal{};
  GRIDCAST_ASSERT(purpose.size() <= personal.size());
  std::memcpy(personal.data(), purpose.data(), purpose.size());
  Digest secret{};
  crypto_generichash_blake2b_salt_personal(secret.data(), secret.size(), chars(context),
                                           context.size(), bytes_.data(), bytes_.size(), nullptr,
                                           personal.data());
  return secret;
}

Key Key::subkey(std::string_view purpose, std::span<const std::byte> context) const {
  const Digest secret = derive(purpose, context);
  return Key(std::as_bytes(std::span(secret)));
}

Digest random_digest() {
  start_sodium();
  Digest digest{};
  randombytes_buf(digest.data(), digest.size());
  return digest;
}

}  // namespace gridcast::config
