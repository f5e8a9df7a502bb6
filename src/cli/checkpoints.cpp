// The subcommand that lists, verifies, copies and releases the checkpoints in some folders.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/commands.hpp"
#include "cli/named_run.hpp"
#include "launch/named/archivist.hpp"
#include "observe/wording.hpp"
#include "storage/found_checkpoints.hpp"
#include "storage/part_contents.hpp"

namespace gridcast::cli {
namespace {

namespace fs = std::filesystem;
using storage::FoundCheckpoint;

struct CheckpointsOptions {
  std::vector<fs::path> folders;
  std::string name;
  fs::path copy_to;
  bool verifies = false;
  bool releases = false;
};

template <class Ranks>
std::string listed_ranks(const Ranks& ranks) {
  return observe::listed("rank", {ranks.begin(), ranks.end()});
}

std::string age_of(const FoundCheckpoint& checkpoint) {
  const storage::UnixSeconds saved_at = checkpoint.description.saved_at;
  if (saved_at == 0) return "?";
  const auto age = std::max<std::int64_t>(storage::unix_seconds_now() - saved_at, 0);
  if (age < 120) return fmt::format("{} s", age);
  if (age < 7200) return fmt::format("{} min", age / 60);
  return fmt::format("{:.1f} h", static_cast<double>(age) / 3600);
}

// That of the lowest rank that is here.
std::string label_of(const FoundCheckpoint& checkpoint) {
  for (std::uint64_t rank = 0; rank < checkpoint.description.ranks; ++rank) {
    for (const FoundCheckpoint::File& file : checkpoint.open_files_of(rank)) {
      try {
        if (file.open) return storage::label_of(*file.open);
      } catch (const std::runtime_error&) {
        continue;
      }
    }
  }
  return "";
}

std::string describe(const FoundCheckpoint& checkpoint) {
  constexpr std::array kKinds = {"newest", "kept", "archived", "copied"};
  std::vector<std::string> facts;
  facts.reserve(kKinds.size());
  for (const auto kind : checkpoint.kinds) facts.emplace_back(kKinds.at(static_cast<int>(kind)));
  if (checkpoint.is_held) facts.emplace_back("held");
  if (checkpoint.is_requested) facts.emplace_back("asked for");
  facts.push_back(age_of(checkpoint) + " old");
  facts.push_back(observe::short_size(static_cast<double>(checkpoint.bytes)));
  if (std::string label = label_of(checkpoint); !label.empty()) facts.push_back(std::move(label));
  std::string text = fmt::format("{}: {}\n", checkpoint.name(), fmt::join(facts, ", "));
  for (const FoundCheckpoint::Place& place : checkpoint.places) {
    if (!place.ranks.empty())
      text += fmt::format("  {} has {}\n", place.folder.string(), listed_ranks(place.ranks));
  }
  if (const std::vector<std::uint64_t> missing = checkpoint.missing_ranks(); !missing.empty())
    text += fmt::format("  not in these folders: {}\n", listed_ranks(missing));
  return text;
}

// Returns whether it has found nothing wrong.
bool verify(const CheckpointsOptions& options, const FoundCheckpoint& checkpoint) try {
  const storage::OpenCheckpoint open(options.folders, checkpoint, options.name.empty());
  fmt::print("{}", describe(open.found()));
  const std::vector<std::string> flaws = open.flaws();
  for (const std::string& flaw : flaws) fmt::print("  {}\n", flaw);
  const bool is_whole = open.found().missing_ranks().empty();
  if (flaws.empty()) fmt::print("  {}\n", is_whole ? "verified" : "its files here are sound");
  return flaws.empty() && is_whole;
} catch (const storage::CheckpointRemoved&) {
  if (!options.name.empty()) throw;
  return true;
}

int list(const CheckpointsOptions& options) {
  std::vector<std::string> unlisted;
  std::vector<FoundCheckpoint> all =
      options.name.empty() ? storage::find_checkpoints(options.folders, &unlisted)
                           : std::vector{storage::choose_checkpoint(options.folders, options.name)};
  for (const std::string& flaw : unlisted) fmt::print(stderr, "gridcast: {}\n", flaw);
  if (all.empty()) throw std::runtime_error("there is no checkpoint there");
  bool is_sound = unlisted.empty() || !options.verifies;
  for (const FoundCheckpoint& checkpoint : all) {
    if (!options.verifies) {
      fmt::print("{}", describe(checkpoint));
      for (const std::string& why : checkpoint.unread) fmt::print("  {}\n", why);
    }
    if (options.verifies && !verify(options, checkpoint)) is_sound = false;
  }
  return is_sound ? 0 : 1;
}

int copy(const CheckpointsOptions& options) {
  const storage::OpenCheckpoint open(options.folders,
                                     storage::choose_checkpoint(options.folders, options.name),
                                     options.name.empty());
  const std::vector<std::uint64_t> missing = open.copy_out(options.copy_to);
  if (missing.empty()) {
    fmt::print("{} has all of {}.\n", options.copy_to.string(), open.found().name());
    return 0;
  }
  fmt::print("{} still lacks {}. Add those from the other disks, with --name {}.\n",
             options.copy_to.string(), listed_ranks(missing), open.found().name());
  return 1;
}

int release(const CheckpointsOptions& options) {
  const FoundCheckpoint checkpoint = storage::choose_checkpoint(options.folders, options.name);
  fmt::print("{} {}.\n", checkpoint.name(),
             storage::release_checkpoint(checkpoint) ? "is released" : "was not held here");
  return 0;
}

}  // namespace

Action define_checkpoints(CLI::App& command) {
  const auto options = std::make_shared<CheckpointsOptions>();
  command
      .add_option("folders", options->folders,
                  "As many of the run's checkpoint folders as are in reach, an archive, or a copy.")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::Option* name = command.add_option("--name", options->name, "Only this checkpoint.");
  CLI::Option* verifies = command.add_flag(
      "--verify", options->verifies, "Read every file. Exit with 1 if any is damaged or missing.");
  CLI::Option* copies = command
                            .add_option("--copy-to", options->copy_to,
                                        "Copy that checkpoint, or the newest, into this folder.")
                            ->type_name("FOLDER")
                            ->excludes(verifies);
  command.add_flag("--release", options->releases, "Let the run remove one that it went back to.")
      ->needs(name)
      ->excludes(verifies, copies);
  return [options, copies] {
    allow_a_descriptor_for_each_part();
    if (options->releases) return release(*options);
    return copies->count() > 0 ? copy(*options) : list(*options);
  };
}

Action define_archivist(CLI::App& /*command*/) {
  return [] {
    allow_a_descriptor_for_each_part();
    launch::archive_rounds_in_standard_input();
    return 0;
  };
}

}  // namespace gridcast::cli
