// Format 1 is a line for each relay: its id, name and site. Format 2 has such lines under headings:
//
//   layout 2 known whole        the format, Lineage::past, and `whole`, `refilling` or `stranded`
//   expired 1790000005          Expiry::through_s, unless it is 0
//   retention 86401             Expiry::retention_s, likewise
//   joined                      if Lineage::joined
//   met 4 1234                  each of Lineage::first_runs
//   absence 4 1                 each of Lineage::absences
//   roster 2                    the present one, with its number of copies
//   1 london-1 london
//   roster 2                    each former one
//   ...
//   end
//   build 5aaf3b25...           each of Lineage::builds
//   used 9c41d07e...            each of Lineage::secrets
//   had entries                 if Lineage::fronted
//   version 2                   Lineage::format, unless it is the first
//   dropped 3                   each of Departures::dropped
//   left 2                      Departures::going_back_from, if any, as a roster is written
#include "relay/layout_record.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <fstream>
#include <functional>
#include <iomanip>

#include "mesh/names.h"
#include "net/descriptor.h"
#include "store/commit_count.h"
#include "store/directory.h"
#include "store/sqlite_store.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 3> kPasts{"unknown", "unreadable", "known"};
constexpr Duration kRetryPeriod = 1s;
constexpr std::string_view kOrGiveResultsUp = ". To give those results up instead, ";
constexpr std::string_view kOrGiveExpiryUp = " (but if nothing up to that date has expired in this mesh, ";

/// Up to the first word that is no id.
std::optional<Roster> read_roster(std::istream& words, const std::function<bool(RelayId)>& wanted) {
  Roster roster;
  while (std::isdigit((words >> std::ws).peek()) != 0) {
    std::uint16_t id = 0;
    std::string name;
    std::string site;
    if (!(words >> id >> name >> site) || !is_mesh_name(site)) return std::nullopt;
    if (wanted(RelayId{id})) roster.add(site, {RelayId{id}, name});
  }
  return roster.sites.empty() ? std::nullopt : std::optional(std::move(roster));
}

/// After its heading's first word.
std::optional<Roster> read_headed_roster(std::istream& words) {
  int copies = 0;
  if (!(words >> copies) || copies < 1 || copies > 2) return std::nullopt;
  std::optional<Roster> roster = read_roster(words, [](RelayId /*id*/) { return true; });
  if (roster) roster->copies = static_cast<std::uint8_t>(copies);
  return roster;
}

std::optional<Lineage> read_format_1(std::istream& words, const Mesh& mesh) {
  std::optional<Roster> roster =
      read_roster(words, [&](RelayId id) { return mesh.find(id) == nullptr || holds_results(mesh, id); });
  if (!roster || !words.eof()) return std::nullopt;
  // Its writer saved on one disk in a mesh of one site. Nor does it say whether repair had finished.
  if (roster->sites.size() == 1) roster->copies = 1;
  return Lineage{*roster, {*roster}, Lineage::Past::kKnown, false};
}

std::optional<Lineage> read_format_2(std::istream& words) {
  std::string word;
  int format = 0;
  std::string past;
  std::string disk;
  words >> word >> format >> past >> disk;
  const auto* const known = std::ranges::find(kPasts, past);
  if (word != "layout" || format != 2 || known == kPasts.end()) return std::nullopt;
  Lineage lineage{.past = static_cast<Lineage::Past>(known - kPasts.begin()),
                  .refilling = disk != "whole",
                  .stranded = disk == "stranded",
                  .format = kFirstFormat};
  if (words >> word && word == "expired") words >> lineage.expiry.through_s >> word;
  if (word == "retention") words >> lineage.expiry.retention_s >> word;
  lineage.joined = word == "joined";
  if (lineage.joined) words >> word;
  for (std::uint16_t id = 0; word == "met" && words >> id; words >> word)
    words >> lineage.first_runs[RelayId{id}];
  for (std::uint16_t id = 0; word == "absence" && words >> id; words >> word)
    words >> lineage.absences.counts[RelayId{id}];
  std::vector<Roster> rosters;
  for (; words && word == "roster"; words >> word) {
    std::optional<Roster> roster = read_headed_roster(words);
    if (!roster) return std::nullopt;
    rosters.push_back(std::move(*roster));
  }
  if (word != "end" || rosters.empty()) return std::nullopt;
  lineage.current = rosters.front();
  lineage.former = {rosters.begin() + 1, rosters.end()};
  for (std::string digits; words >> word;) {
    if (unsigned version = 0; word == "version") {
      if (!(words >> version) || version > UINT8_MAX) return std::nullopt;
      lineage.format = static_cast<Format>(version);
      continue;
    }
    if (std::uint16_t id = 0; word == "dropped") {
      if (!(words >> id)) return std::nullopt;
      lineage.departures.dropped.insert(RelayId{id});
      continue;
    }
    if (word == "left") {
      lineage.departures.going_back_from = read_headed_roster(words);
      if (!lineage.departures.going_back_from) return std::nullopt;
      continue;
    }
    if (!(words >> digits)) break;
    lineage.fronted |= word == "had" && digits == "entries";
    const Bytes bytes = from_hex(digits).value_or(Bytes{});
    if (const auto version = decode<GameVersion>(bytes); version && word == "build")
      lineage.builds.push_back(*version);
    if (const auto name = decode<Secret>(bytes); name && word == "used") lineage.secrets.push_back(*name);
  }
  return lineage;
}

std::string text_of(const Roster& roster, std::string_view heading = "roster") {
  std::string text = fmt::format("{} {}\n", heading, unsigned{roster.copies});
  for (const Roster::Site& site : roster.sites) {
    for (const auto& [id, name] : site.relays)
      text += fmt::format("{} {} {}\n", static_cast<unsigned>(id), name, site.name);
  }
  return text;
}

/// In the blocks that the file has, as far as those go. Returns whether the text is durable.
bool overwrite(const fs::path& path, std::string_view text) {
  const net::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
         ::ftruncate(file.get(), std::ssize(text)) == 0 && ::fsync(file.get()) == 0;
}

}  // namespace

std::optional<Lineage> LayoutRecord::parse(const Mesh& mesh) const {
  std::ifstream words(file_);
  return std::isdigit(words.peek()) != 0 ? read_format_1(words, mesh) : read_format_2(words);
}

Lineage LayoutRecord::read(const Mesh& mesh) const {
  // Whoever deletes it gives up what we would be refilled with, too.
  if (is_absent()) return {.refilling = !is_deleted()};
  leave_trace();
  const std::optional<Lineage> lineage = parse(mesh);
  if (!lineage || lineage->past == Lineage::Past::kUnreadable) {
    spdlog::warn(
        "layout_unreadable file={} advice=\"if no other relay has its own, stop this one and run `tidewater "
        "give-up`\"",
        name());
  }
  return lineage.value_or(Lineage{.past = Lineage::Past::kUnreadable});
}

bool LayoutRecord::write(const Lineage& lineage) const {
  std::string text = fmt::format("layout 2 {} {}\n", kPasts.at(static_cast<std::size_t>(lineage.past)),
                                 lineage.stranded    ? "stranded"
                                 : lineage.refilling ? "refilling"
                                                     : "whole");
  if (lineage.expiry.through_s != 0) text += fmt::format("expired {}\n", lineage.expiry.through_s);
  if (lineage.expiry.retention_s != 0) text += fmt::format("retention {}\n", lineage.expiry.retention_s);
  if (lineage.joined) text += "joined\n";
  for (const auto& [id, run] : lineage.first_runs)
    text += fmt::format("met {} {}\n", static_cast<unsigned>(id), run);
  for (const auto& [id, count] : lineage.absences.counts)
    text += fmt::format("absence {} {}\n", static_cast<unsigned>(id), count);
  text += text_of(lineage.current);
  for (const Roster& roster : lineage.former) text += text_of(roster);
  text += "end\n";
  for (const GameVersion& version : lineage.builds) text += fmt::format("build {}\n", to_hex(version));
  for (const Secret& name : lineage.secrets) text += fmt::format("used {}\n", to_hex(name));
  if (lineage.format != kFirstFormat) text += fmt::format("version {}\n", lineage.format);
  if (lineage.fronted) text += "had entries\n";
  for (const RelayId id : lineage.departures.dropped)
    text += fmt::format("dropped {}\n", static_cast<unsigned>(id));
  if (lineage.departures.going_back_from) text += text_of(*lineage.departures.going_back_from, "left");

  if (folder_.claim()) return false;
  const fs::path draft = file_.string() + ".new";
  const fs::path spare = file_.string() + ".spare";
  if (overwrite(draft, text) && std::rename(draft.c_str(), file_.c_str()) == 0) {
    std::error_code missing;
    if (fs::file_size(spare, missing) < text.size() || missing) overwrite(spare, text);
  } else {
    const unsigned flags = is_absent() ? 0 : RENAME_EXCHANGE;
    if (!overwrite(spare, text) || ::renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, file_.c_str(), flags) != 0)
      return false;
  }
  leave_trace();
  return Directory(folder_.path()).sync();
}

std::optional<fs::path> LayoutRecord::new_place() const {
  std::error_code error;
  if (folder_.is_gone() || fs::equivalent(folder_.path(), folder_.given_path(), error)) return std::nullopt;
  return folder_.place();
}

void LayoutRecord::leave_trace() const {
  std::error_code error;
  if (fs::exists(file_, error)) create_empty_file(trace_);
}

bool LayoutRecord::is_absent() const {
  std::error_code error;
  return !fs::exists(file_, error) && !error;
}

bool LayoutRecord::is_deleted() const {
  std::error_code error;
  return is_absent() && fs::exists(trace_, error);
}

bool LayoutRecord::may_have_lost_results() const {
  std::string word;
  std::ifstream(results_in(folder_.path())) >> std::setw(7) >> word;
  return word != "SQLite" || may_be_outdated(results_in(folder_.path()));
}

bool LayoutRecord::note_lost_results(const Mesh& mesh) const {
  std::error_code error;
  if (!may_have_lost_results() || !fs::is_regular_file(file_, error)) return true;
  Lineage lineage = read(mesh);
  return std::exchange(lineage.refilling, true) || write(lineage);
}

std::optional<fs::path> LayoutRecord::folder_before_renaming(const Mesh& mesh, RelayId self) const {
  const Relay& me = *mesh.find(self);
  std::error_code error;
  // Only the default folder follows the name.
  if (me.entry || folder_.given_path().filename() != me.name || fs::exists(file_, error)) return std::nullopt;
  for (const fs::path& folder : fs::directory_iterator(folder_.given_path().parent_path(), error)) {
    const std::string name = folder.filename();
    const LayoutRecord record(folder);
    if (!fs::is_regular_file(record.file_, error)) continue;
    const Lineage lineage = record.parse(mesh).value_or(Lineage{});
    for (const Roster::Site& site : lineage.current.sites) {
      if (std::ranges::count(site.relays, Roster::Member{self, name}) != 0) return folder;
    }
  }
  return std::nullopt;
}

std::string LayoutRecord::way_to_consent(std::string_view relay) const {
  return fmt::format("run `tidewater give-up --relay {}`, which will delete {}", relay, name());
}

std::string LayoutRecord::refusal_for(std::string_view objection, std::string_view relay) const {
  return fmt::format("{}{}{}", objection, kOrGiveResultsUp, way_to_consent(relay));
}

/// A relay cannot know of its own removal, nor that the mesh caught up with the edits that followed.
std::string LayoutRecord::refusal_to_start(std::string_view objection, std::string_view relay) const {
  return fmt::format(
      "the homes have changed since this relay wrote {}. If it was removed from the mesh meanwhile, it has "
      "missed edits: add it with a new `id`, and keep its disk. If it was not, {}{}. For relays that are "
      "gone for good, run `tidewater give-up --relay {}`",
      name(), objection, doubt_about_entries(), relay);
}

std::string LayoutRecord::refusal_for_expiry(std::string_view objection, std::string_view relay) const {
  return fmt::format("{}{}{})", objection, kOrGiveExpiryUp, way_to_consent(relay));
}

std::optional<std::string> LayoutRecord::stake_in(std::string_view refusal) {
  const std::size_t end = std::min(refusal.find(kOrGiveResultsUp), refusal.find(kOrGiveExpiryUp));
  return end != std::string_view::npos ? std::optional(std::string(refusal.substr(0, end))) : std::nullopt;
}

std::string LayoutRecord::doubt_about_entries() const {
  if (std::isdigit(std::ifstream(file_).peek()) == 0) return "";
  return ". Release 0.4.0 did not record which relays were entry relays: if these were, list them as such "
         "for this "
         "first start";
}

void LayoutWriter::submit(Lineage lineage) {
  const std::scoped_lock lock(worker_->mutex);
  worker_->waiting = worker_->newest = std::move(lineage);
  worker_->submitted.notify_one();
}

void LayoutWriter::write_again() {
  const std::scoped_lock lock(worker_->mutex);
  worker_->waiting = worker_->newest;
  worker_->forced = true;
  worker_->submitted.notify_one();
}

std::shared_future<bool> LayoutWriter::write_ahead(Lineage lineage) {
  const std::scoped_lock lock(worker_->mutex);
  worker_->ahead = std::move(lineage);
  worker_->submitted.notify_one();
  return worker_->ahead_written.emplace().get_future();
}

void LayoutWriter::resume(bool taken) {
  const std::scoped_lock lock(worker_->mutex);
  std::optional<Lineage> ahead = std::exchange(worker_->ahead, std::nullopt);
  if (!ahead) return;
  if (auto promise = std::exchange(worker_->ahead_written, std::nullopt)) promise->set_value(false);
  if (taken) worker_->newest = std::move(ahead);
  worker_->waiting = taken ? std::nullopt : worker_->newest;
  worker_->submitted.notify_one();
}

void LayoutWriter::run(DiskWorker<State>::Shared& state, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-layout");
  const auto has_work = [&] {
    return state.ahead ? state.ahead_written.has_value() : state.waiting.has_value();
  };
  std::unique_lock lock(state.mutex);
  Lineage last;
  for (bool failing = false; state.submitted.wait(lock, stop, has_work);) {
    std::optional<std::promise<bool>> awaited = std::exchange(state.ahead_written, std::nullopt);
    Lineage lineage = (awaited ? state.ahead : std::exchange(state.waiting, std::nullopt)).value();
    if (std::exchange(state.forced, false) || awaited) last = {};
    lock.unlock();
    // The expiry moves all the time, and the operator needs a moment between deleting the file and reloading.
    const bool expiry_alone = std::exchange(last.expiry, lineage.expiry) != lineage.expiry && last == lineage;
    const bool written = (expiry_alone && state.record.is_deleted()) || state.record.write(lineage);
    if (awaited) awaited->set_value(written);
    const std::optional<fs::path> place = expiry_alone ? std::nullopt : state.record.new_place();
    if (written) last = lineage;
    lock.lock();
    if (place && !state.abandoned) {
      spdlog::warn("data_folder_moved now_at={:?} advice=\"make `data` lead to it again before a restart\"",
                   place->string());
    }
    if (!std::exchange(failing, !written) && failing && !state.abandoned) spdlog::warn("layout_not_recorded");
    if (failing && !awaited && !state.submitted.wait_for(lock, stop, kRetryPeriod, has_work) &&
        !stop.stop_requested())
      state.waiting = std::move(lineage);
  }
}

}  // namespace tw
