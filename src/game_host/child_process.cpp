#include "game_host/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <bit>

#include "net/core_times.h"

namespace tw {
namespace {

using mailbox::Notice;

/// A child ignores these when they come from outside.
bool is_own_doing(int status) {
  constexpr std::array kFaults{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGSYS};
  return WIFEXITED(status) || std::ranges::count(kFaults, WTERMSIG(status)) != 0;
}

constexpr std::size_t kParcelsAt = offsetof(mailbox::Shared, bytes);

/// A limit on the size of files applies to one in memory too.
std::size_t largest_mailbox() {
  rlimit limit{RLIM_INFINITY};
  getrlimit(RLIMIT_FSIZE, &limit);
  return std::min<std::size_t>(sizeof(mailbox::Shared), limit.rlim_cur);
}

}  // namespace

ChildProcess::ChildProcess(Spawner& spawner, spawning::Tenancy tenancy)
    : spawner_(spawner),
      tenancy_(tenancy),
      mapped_bytes_(2 * mailbox::kTurnBytes),
      file_bytes_(largest_mailbox()),
      bell_(eventfd(0, EFD_CLOEXEC)) {
  net::Descriptor memory(memfd_create("tw-mailbox", MFD_CLOEXEC));
  Pipe notices(O_NONBLOCK);
  Pipe lifeline;
  void* const mapped = std::min({bell_.get(), notices.reading.get(), lifeline.reading.get()}) >= 0 &&
                               file_bytes_ >= mapped_bytes_ &&
                               ftruncate(memory.get(), static_cast<off_t>(file_bytes_)) == 0
                           ? mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0)
                           : MAP_FAILED;
  if (mapped == MAP_FAILED) {
    end_ = End::kKilled;
    return;
  }
  shared_ = new (mapped) mailbox::Shared;
  notices_ = std::move(notices.reading);
  lifeline_ = std::move(lifeline.writing);
  far_ends_ = {std::move(memory), std::move(notices.writing), std::move(lifeline.reading)};
  exchange({}, {});
}

ChildProcess::~ChildProcess() {
  if (!end_) adopt({});  // Dying takes a while.
  if (shared_ != nullptr) munmap(shared_, mapped_bytes_);
}

bool ChildProcess::can_post() const {
  return !end_ && turn_ == Turn::kOurs && answers_.empty() && posted_ < mailbox::kTurnBytes;
}

/// With room for a turn of answers after it, and for a last one that tells of damage.
void ChildProcess::post(std::size_t parcel_bytes, const auto& write) {
  const std::size_t needed = std::min(
      sizeof *shared_, kParcelsAt + posted_ + parcel_bytes + mailbox::kTurnBytes +
                           mailbox::parcel_bytes(answer_bytes_max_ + kCauseBytesMax) + mailbox::kHeadBytes);
  if (needed > mapped_bytes_) {
    const std::size_t bytes = std::min(std::bit_ceil(needed), file_bytes_);
    void* const moved = needed <= bytes ? mremap(shared_, mapped_bytes_, bytes, MREMAP_MAYMOVE) : MAP_FAILED;
    if (moved == MAP_FAILED) return void(end_ = End::kKilled);
    shared_ = static_cast<mailbox::Shared*>(moved);
    mapped_bytes_ = bytes;
  }
  write(&shared_->bytes[posted_]);
  posted_ += parcel_bytes;
}

void ChildProcess::send(const mailbox::Label& label, ByteView content) {
  answer_bytes_max_ = std::max(answer_bytes_max_, label.answer_bytes);
  const std::size_t bytes = mailbox::parcel_bytes(content.size());
  const auto pack = [&](std::uint8_t* parcel) { packer_.pack(label, content, parcel); };
  can_post() && waiting_.empty() ? post(bytes, pack) : pack(waiting_.emplace_back(bytes).data());
}

void ChildProcess::start(const Schedule& schedule) {
  if (end_ || is_running()) return;
  adopt(schedule);
  ring(false);
}

bool ChildProcess::collect() {
  if (std::exchange(is_awaited_, true)) return false;
  const Notice left = shared_->notice.exchange({});
  if (left.kind == Notice::Kind::kVacant && left.value == 0) return false;
  if (left.kind == Notice::Kind::kPart || left.kind == Notice::Kind::kAll) {
    hear(left);
  } else {
    end_ = End::kGarbled;
  }
  return true;
}

bool ChildProcess::exchange(Duration patience, const Schedule& schedule) {
  if (end_ || collect()) return true;
  if (far_ends_ && spawner_.request(tenancy_, {far_ends_->mailbox.get(), bell_.get(),
                                               far_ends_->notices.get(), far_ends_->lifeline.get()}))
    far_ends_.reset();
  adopt(schedule);
  if (!is_running()) ring(true);
  if (end_) return true;
  pollfd news{notices_.get(), POLLIN};
  const timespec timeout{.tv_nsec = patience.count()};
  if (ppoll(&news, 1, &timeout, nullptr) <= 0) return false;
  Notice notice;
  const ssize_t size = read(notices_.get(), &notice, sizeof notice);
  if (size == sizeof notice) {
    hear(notice);
  } else {
    end_ = size > 0 ? End::kGarbled : End::kKilled;
  }
  return true;
}

bool ChildProcess::has_news() const {
  pollfd news{notices_.get(), POLLIN};
  return end_ || poll(&news, 1, 0) > 0;
}

void ChildProcess::adopt(const Schedule& schedule) {
  if (process_ == 0 || schedule_ == schedule) return;
  // A child that died while it was idle may have lost its id to another process.
  if (pollfd ended{notices_.get(), 0}; poll(&ended, 1, 0) != 0) return;
  if (!schedule_ || schedule_->real_time != schedule.real_time) {
    // Below the shard's own, so that a hung call cannot keep the shard from its core.
    const sched_param priority{schedule.real_time ? 1 : 0};
    sched_setscheduler(process_, (schedule.real_time ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK,
                       &priority);
  }
  if (!schedule_ || schedule_->nice != schedule.nice) setpriority(PRIO_PROCESS, process_, schedule.nice);
  if (schedule.core < 0) {
    unpin(process_);
  } else {
    pin(process_, schedule.core);
  }
  schedule_ = schedule;
}

void ChildProcess::ring(bool awaits) {
  answers_ = {};  // If any are left, the next will not pass for the one after those that were taken.
  for (; can_post() && !waiting_.empty(); waiting_.pop_front())
    post(waiting_.front().size(), [this](std::uint8_t* parcel) { copy_bytes(waiting_.front(), parcel); });
  if (end_) return;
  if (turn_ == Turn::kOurs) answers_at_ = posted_;
  is_awaited_ = awaits;
  shared_->notice.store(awaits ? Notice{} : Notice{Notice::Kind::kVacant}, std::memory_order_relaxed);
  shared_->is_retired.store(is_retired_ ? 1 : 0, std::memory_order_relaxed);
  turn_ = Turn::kChilds;
  timer_->reset();
  eventfd_write(bell_.get(), std::exchange(posted_, 0) + 1);
}

void ChildProcess::hear(const Notice& notice) {
  const bool has_answers = notice.kind == Notice::Kind::kPart || notice.kind == Notice::Kind::kAll;
  if (notice.kind == Notice::Kind::kEnded) {
    wait_status_ = static_cast<int>(notice.value);
    end_ = has_started() && is_own_doing(wait_status_) ? End::kDied : End::kKilled;
  } else if (notice.kind == Notice::Kind::kStarted && !has_started()) {
    process_ = static_cast<pid_t>(notice.value);
    if (clock_getcpuclockid(process_, &cpu_clock_) != 0) return void(end_ = End::kKilled);
    timer_.emplace(process_, cpu_clock_, true);
    turn_ = Turn::kOurs;
  } else if (has_answers && has_started() && kParcelsAt + answers_at_ + notice.value <= mapped_bytes_) {
    answers_ = ByteView(shared_->bytes).subspan(answers_at_, notice.value);
    turn_ = notice.kind == Notice::Kind::kAll ? Turn::kOurs : Turn::kOursToAskForMore;
  } else {
    end_ = End::kGarbled;
  }
}

std::optional<mailbox::Parcel> ChildProcess::take() {
  thread_local Bytes copy;
  const std::optional<mailbox::Parcel> parcel = unpacker_.take(answers_, &copy);
  if (unpacker_.found_damage()) end_ = End::kGarbled;
  return parcel;
}

CallTimer::Times ChildProcess::look() {
  if (!timer_) return {};
  count_ = shared_->progress.count;
  return timer_->look(count_);
}

bool ChildProcess::interrupt() {
  if (shared_->progress.overdue.exchange(count_) == count_) return false;
  tgkill(process_, process_, kOverdueSignal);
  return true;
}

void ChildProcess::watch_for_leaks() {
  if (watched_ || !has_started()) return;
  // Its id may be another process's by then, but whatever comes down its lifeline kills only it.
  watched_.emplace(process_, [lifeline = lifeline_.get()] { std::ignore = write(lifeline, "", 1); });
}

void ChildProcess::add_cpu_time(Duration& all, Duration& user) {
  if (!timer_ || end_) return;
  const auto rise = [](Duration& last, Duration now) {
    return now > last ? now - std::exchange(last, now) : 0ns;
  };
  all += rise(cpu_time_, read_clock(cpu_clock_));
  user += rise(user_time_, net::user_time_on(cpu_clock_));
}

}  // namespace tw
