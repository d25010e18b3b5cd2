// A backup is a folder with copies of the databases and of `layout`. Its label is written last, so one that
// lacks it was never finished.
#include <fstream>
#include <sstream>

#include "cli/data_commands.h"
#include "cli/folder_owner.h"
#include "cli/output.h"
#include "relay/layout_record.h"
#include "store/backup.h"
#include "store/recording_store.h"
#include "store/sqlite_store.h"
#include "store/wrecks.h"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;
using api::Json;

constexpr const char* kLabel = "backup.json";
constexpr std::uintmax_t kLabelBytesMax = 4096;

std::ifstream open_to_read(const fs::path& file) {
  // Root must not be led elsewhere by whoever can write there.
  if (!fs::is_regular_file(fs::symlink_status(file)))
    throw std::runtime_error(fmt::format("{}: missing, or not a plain file", file.string()));
  std::ifstream in(file, std::ios::binary);
  if (!in) fail_with_errno(file);
  return in;
}

void write_backup(const RelayEntry& relay, const fs::path& backup, bool without_recordings) {
  back_up_database(results_in(relay.data), results_in(backup));
  if (!without_recordings && fs::exists(recordings_in(relay.data)))
    back_up_database(recordings_in(relay.data), recordings_in(backup));
  if (fs::exists(layout_in(relay.data))) {
    std::ifstream layout = open_to_read(layout_in(relay.data));
    write_durably(layout, layout_in(backup));
  }
  Json bytes = Json::object();
  Json checksums = Json::object();
  for (const fs::directory_entry& file : fs::directory_iterator(backup)) {
    bytes[file.path().filename()] = file.file_size();
    checksums[file.path().filename()] = checksum_of(file);
  }
  std::istringstream label(api::to_text({{"relay", relay.name},
                                         {"id", relay.id},
                                         {"made_at_s", std::time(nullptr)},
                                         {"bytes", bytes},
                                         {"checksums", checksums}},
                                        2));
  write_durably(label, backup / kLabel);
  Directory(backup / "..").sync();
}

/// The files of a backup that is whole, and that relay's own. They are open, so that it need not be able to
/// read them itself.
std::map<fs::path, std::ifstream> open_backup(const fs::path& backup, const MeshFile& file,
                                              const RelayEntry& relay) {
  const auto refuse = [&](std::string_view why) {
    throw std::runtime_error(fmt::format("{}: {}", backup.string(), why));
  };
  std::error_code absent;
  if (fs::file_size(backup / kLabel, absent) > kLabelBytesMax || absent)
    refuse("not a folder that `tidewater backup` has finished");
  const Json label = Json::parse(open_to_read(backup / kLabel), nullptr, false);
  if (!label.contains("id") || !label.contains("relay") || !label.contains("bytes") ||
      !label["bytes"].contains(results_in({}).native()))
    refuse(fmt::format("its {} is damaged", kLabel));

  // A relay may be renamed, or come back under a new id.
  const auto made_it = [&](const RelayEntry& one) { return label["id"] == Json(one.id); };
  if (!made_it(relay) && (label["relay"] != relay.name || std::ranges::any_of(file.relays, made_it))) {
    refuse(fmt::format("it is the backup of {}. On two relays, one disk would pass for two",
                       api::to_text(label["relay"])));
  }
  std::map<fs::path, std::ifstream> files;
  for (const fs::path& name : {results_in({}), recordings_in({}), layout_in({})}) {
    if (!label["bytes"].contains(name.native())) continue;
    files[name] = open_to_read(backup / name);
    if (label["bytes"][name.native()] != fs::file_size(backup / name))
      refuse(fmt::format("its {} is not of the size that was written", name.string()));
    if (!label.contains("checksums") || !label["checksums"].contains(name.native()) ||
        label["checksums"][name.native()] != checksum_of(backup / name))
      refuse(fmt::format("its {} has changed since it was written", name.string()));
    if (name != layout_in({})) verify_backup(backup / name);
  }
  return files;
}

fs::path unused_folder_in(const fs::path& data) {
  for (int number = 1;; ++number) {
    fs::path folder = data / fmt::format("before-restore-{}", number);
    if (!fs::exists(fs::symlink_status(folder))) return folder;
  }
}

}  // namespace

void back_up(const Target& target, const fs::path& backup, bool without_recordings) {
  const MeshFile file = read_mesh_file(target.mesh);
  const RelayEntry& relay = relay_named(file, target.relay, target.mesh);
  if (!fs::exists(results_in(relay.data))) {
    throw std::runtime_error(fmt::format("there is no {}. Run this on the machine of {}",
                                         results_in(relay.data).string(), relay.name));
  }
  const bool is_salvaging = !unsalvaged_wrecks(results_in(relay.data)).empty();
  if (::mkdir(backup.c_str(), S_IRWXU) != 0) fail_with_errno("cannot make " + backup.string());
  try {
    write_backup(relay, backup, without_recordings);
  } catch (...) {
    std::error_code stays;
    fs::remove_all(backup, stays);
    throw;
  }
  fmt::print("Backed {} up to {}.\n", relay.name, backup.string());
  if (is_salvaging) fmt::print("It lacks whatever the relay has yet to salvage from a damaged file.\n");
}

void restore(const Target& target, const fs::path& backup, bool for_earlier_release) {
  const MeshFile file = read_mesh_file(target.mesh);
  const RelayEntry& relay = relay_named(file, target.relay, target.mesh);
  std::map<fs::path, std::ifstream> copies = open_backup(backup, file, relay);
  const fs::path data = fs::absolute(relay.data);
  become_owner_of(data);
  create_private_directory(data);
  const DataFolder folder(data);
  if (const std::optional<std::string> why = folder.claim())
    throw std::runtime_error(fmt::format("{}. Stop {} first", *why, relay.name));

  const fs::path aside = unused_folder_in(data);
  restore_database(copies.at(results_in({})), results_in(data), aside);
  // Recordings that are there are newer, and lost ones come back from nowhere else.
  const bool keeps_recordings = !for_earlier_release && fs::exists(recordings_in(data));
  if (copies.contains(recordings_in({})) && !keeps_recordings)
    restore_database(copies.at(recordings_in({})), recordings_in(data), aside);
  // The folder's own `layout` knows of later changes, so it stays. An old one would claim to know the past.
  if (for_earlier_release) move_aside(layout_in(data), aside);
  if (for_earlier_release && copies.contains(layout_in({})))
    write_durably(copies.at(layout_in({})), layout_in(data));
  const bool has_layout = fs::exists(layout_in(data));
  if (!has_layout) LayoutRecord(folder).forget_deletion();

  fmt::print("Restored {}. Start it, and the other relays bring it up to date.\n", relay.name);
  if (fs::exists(aside))
    fmt::print("What it held is in {}. Keep that, unless other relays have it all.\n", aside.string());
  if (copies.contains(recordings_in({})) && keeps_recordings) {
    fmt::print("It keeps its own recordings. For the backup's instead, move {}* away and restore again.\n",
               recordings_in(data).string());
  }
  if (!has_layout && file.founded)
    fmt::print("If no relay still has its old folder, take `founded` out of the mesh file until then.\n");
}

}  // namespace tw::cli
