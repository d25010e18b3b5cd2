#include "audit/live/mesh.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>
#include <utility>

namespace audit {
namespace fs = std::filesystem;
namespace {

std::string fresh_secret() {
  std::random_device entropy;
  std::string secret;
  while (secret.size() < 64) secret += fmt::format("{:08x}", entropy());
  return secret;
}

// Cuts the file short, or overwrites its start or a few places in it.
void corrupt(const fs::path& file, Dice& dice) {
  const uintmax_t size = fs::file_size(file);
  if (size == 0) return;
  if (dice.one_in(4)) return fs::resize_file(file, dice.below(size));
  std::fstream bytes(file, std::ios::in | std::ios::out | std::ios::binary);
  const bool from_start = dice.one_in(4);
  const uint32_t length = dice.one_in(2) ? 1 : 300;
  for (uint32_t place = 0; place < 20; ++place) {
    bytes.seekp(place == 0 && from_start ? 0 : dice.below(size));
    for (uint32_t i = 0; i < length; ++i) bytes.put(static_cast<char>(dice.bits()));
  }
}

}  // namespace

Mesh::Mesh(const Shape& shape, const Network& network, const fs::path& folder, const std::string& program,
           const std::string& older_program)
    : shape_(shape),
      network_(network),
      folder_(fs::absolute(folder)),
      secrets_{fresh_secret(), fresh_secret()},
      tokens_{fresh_secret(), fresh_secret(), fresh_secret()},
      game_options_(older_program.empty() ? "" : kOlderAbi),
      program_(program),
      older_program_(older_program),
      programs_(shape.processes(), older_program.empty() ? program : older_program),
      pids_(shape.processes()) {
  for (uint32_t relay = 0; relay < shape.processes(); ++relay) {
    ids_.push_back(relay + 1);
    fs::create_directories(path_of(relay, "data"));
    fs::create_directories(path_of(relay, "backup"));
  }
  publish_file();
  for (uint32_t relay = 0; relay < shape.processes(); ++relay) start(relay);
}

std::string Mesh::keys_text() const {
  constexpr std::string_view kToken = "[[tokens]]\nname = '{}'\nscope = '{}'\ntoken = '{}'\n";
  const bool is_swapped = keys_ >= Keys::kSwapped;
  std::string text = fmt::format("secret = '{}'\ntoken = '{}'\n", secrets_.at(is_swapped ? 1 : 0),
                                 keys_ == Keys::kOldRemoved ? new_token() : old_token());
  if (keys_ == Keys::kNewAdded || keys_ == Keys::kSwapped) {
    text += fmt::format("other_secret = '{}'\n", secrets_.at(is_swapped ? 0 : 1));
    text += fmt::format(kToken, "next", "operate", new_token());
  }
  return text + fmt::format(kToken, "reader", "read", read_token());
}

void Mesh::publish_file(const std::vector<uint32_t>& without) {
  const fs::path draft = folder_ / "draft.toml";
  std::ofstream file(draft);
  fs::permissions(draft, fs::perms::owner_read | fs::perms::owner_write);
  if (version_ != 0) file << fmt::format("version = {}\n", version_);
  if (retention_ != kNever) file << fmt::format("retention_days = {:.9f}\n", retention_ / 86400.0s);
  if (expired_through_ != 0) file << fmt::format("expired_through = {}\n", expired_through_);
  file << fmt::format("seats = {}\n{}[[games]]\npath = '{}'\noptions = '{}'\n", shape_.seats, keys_text(),
                      TRACER_MODULE, game_options_);
  std::set<std::string> sites;
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    if (std::ranges::count(without, relay) > 0) continue;
    const std::string site = site_name(shape_.site_of(relay));
    if (sites.insert(site).second) file << fmt::format("[[sites]]\nname = '{}'\n", site);
    file << fmt::format(
        "[[relays]]\nid = {1}\nname = '{0}'\nsite = '{7}'\nthreads = {2}\n"
        "address = '{3}:{5}'\ntrunk_address = '{4}:{5}'\napi = '{3}:{6}'\ndata = '{0}/data'\n",
        relay_name(relay), ids_[relay], shape_.threads, dotted(network_.relay_ip(relay)),
        dotted(network_.trunk_ip(relay)), kRelayPort, kApiPort, site);
    if (relay >= shape_.relays()) file << "entry = true\n";
    if (shape_.xdp) file << fmt::format("io = 'xdp'\ninterface = '{}'\napi_plain_http = true\n", kInterface);
  }
  file.close();
  fs::rename(draft, folder_ / "mesh.toml");
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) signal(relay, SIGHUP);
}

void Mesh::remove(const std::vector<uint32_t>& relays) {
  publish_file(relays);
}

void Mesh::add(const std::vector<uint32_t>& relays) {
  for (const uint32_t relay : relays) ids_[relay] += kRelaysMax;
  publish_file();
}

void Mesh::set_keys(Keys keys) {
  keys_ = keys;
  publish_file();
}

void Mesh::set_retention(Time period) {
  const bool is_longer = period > std::exchange(retention_, period);
  publish_file();
  if (!is_longer) return;
  // Relays refuse that file, and log the line that it needs.
  std::this_thread::sleep_for(1s);
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    std::ifstream log(path_of(relay, "log"));
    int64_t date = 0;
    for (std::string word; log >> word;) {
      if (word == "expired_through" && log >> word >> date)
        expired_through_ = std::max(expired_through_, date);
    }
  }
  publish_file();
}

void Mesh::set_version(uint32_t version) {
  version_ = version;
  publish_file();
}

void Mesh::install(uint32_t relay, Release release) {
  programs_[relay] = release == Release::kNewer ? program_ : older_program_;
}

void Mesh::confine(uint32_t relay, const cpu_set_t& cpus) const {
  std::error_code is_down;
  for (const auto& thread : fs::directory_iterator(fmt::format("/proc/{}/task", pids_[relay]), is_down)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof cpus, &cpus);
  }
}

// With a limit of no bytes, and SIGXFSZ ignored, every write to a file fails.
void Mesh::set_disk_full(uint32_t relay, bool full) const {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (full) limit.rlim_cur = 0;
  if (pids_[relay] != 0) prlimit(pids_[relay], RLIMIT_FSIZE, &limit, nullptr);
}

Mesh::~Mesh() {
  for (uint32_t relay = 0; relay < pids_.size(); ++relay) kill({relay});
}

void Mesh::hand_in(Record& record) const {
  constexpr size_t kKeyCharactersMin = 43;  // 32 bytes in base64.
  record.bad_exits = bad_exits_;
  record.secrets.assign(secrets_.begin(), secrets_.end());
  record.secrets.insert(record.secrets.end(), tokens_.begin(), tokens_.end());
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    std::ifstream log(path_of(relay, "log"));
    for (std::string word; log >> word;) {
      if (word.size() >= kKeyCharactersMin) record.logged_words.push_back(word);
    }
  }
}

fs::path Mesh::path_of(uint32_t relay, const char* name) const {
  return folder_ / relay_name(relay) / name;
}

void Mesh::start(uint32_t relay) {
  const std::string name = relay_name(relay);
  const std::string mesh_file = folder_ / "mesh.toml";
  const int log = open(path_of(relay, "log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const pid_t pid = fork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setpgid(0, 0);  // The group is the relay and its watcher.
    network_.enter_host(relay);
    std::signal(SIGXFSZ, SIG_IGN);
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    execl(programs_[relay].c_str(), "tidewater", "relay", "--mesh", mesh_file.c_str(), "--name", name.c_str(),
          nullptr);
    _exit(127);
  }
  close(log);
  if (pid < 0) throw std::runtime_error("cannot start a process");
  pids_[relay] = pid;
}

void Mesh::signal(uint32_t relay, int number) const {
  if (pids_[relay] != 0) ::kill(pids_[relay], number);
}

void Mesh::pause(uint32_t relay) const {
  signal(relay, SIGSTOP);
  siginfo_t unused;
  if (pids_[relay] != 0) waitid(P_PID, pids_[relay], &unused, WSTOPPED | WEXITED | WNOWAIT);
}

void Mesh::kill(const std::vector<uint32_t>& relays, Death death) {
  for (const uint32_t relay : relays) {
    if (pids_[relay] == 0) continue;
    if (death == Death::kSilent) killpg(pids_[relay], SIGKILL);
    signal(relay, SIGKILL);
  }
  for (const uint32_t relay : relays) {
    if (pids_[relay] == 0) continue;
    int status = 0;
    waitpid(std::exchange(pids_[relay], 0), &status, 0);
    if (status != SIGKILL)
      bad_exits_.push_back(fmt::format("{} had died: wait status {}", relay_name(relay), status));
  }
}

std::optional<int> Mesh::exit_status(uint32_t relay) {
  int status = 0;
  if (pids_[relay] == 0 || waitpid(pids_[relay], &status, WNOHANG) == 0) return std::nullopt;
  pids_[relay] = 0;
  return status;
}

bool Mesh::has_exited(uint32_t relay) {
  const auto status = exit_status(relay);
  if (status.value_or(0) != 0)
    bad_exits_.push_back(fmt::format("{} drained: wait status {}", relay_name(relay), *status));
  return status.has_value();
}

void Mesh::revive_the_dead() {
  for (uint32_t relay = 0; relay < pids_.size(); ++relay) {
    if (const auto status = exit_status(relay)) {
      bad_exits_.push_back(fmt::format("{} died unasked: wait status {}", relay_name(relay), *status));
      start(relay);
    }
  }
}

void Mesh::back_up(uint32_t relay) const {
  std::error_code file_vanished;  // A backup that misses a file is one more kind of old disk.
  fs::remove_all(path_of(relay, "backup"));
  fs::copy(path_of(relay, "data"), path_of(relay, "backup"), fs::copy_options::recursive, file_vanished);
}

void Mesh::spoil(uint32_t relay, Disk disk, Dice& dice) const {
  const fs::path data = path_of(relay, "data");
  if (disk == Disk::kEmpty || disk == Disk::kOld) fs::remove_all(data);
  if (disk == Disk::kOld) fs::copy(path_of(relay, "backup"), data, fs::copy_options::recursive);
  if (disk != Disk::kCorrupt) return;
  for (const auto& entry : fs::recursive_directory_iterator(data)) {
    if (entry.is_regular_file()) corrupt(entry.path(), dice);
  }
}

}  // namespace audit
