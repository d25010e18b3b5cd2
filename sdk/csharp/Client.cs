using System;
using System.Diagnostics;
using System.Runtime.InteropServices;

namespace Tidewater {

  public static class Clock {
    static readonly double NsPerCount = 1e9 / Stopwatch.Frequency;

    /// <summary>A clock that never goes back, for every call that takes the time.</summary>
    public static long NowNs => (long)(Stopwatch.GetTimestamp() * NsPerCount);
  }

  /// <summary>One player's side of a match. Each member is its namesake in tidewater/client.h, and none that
  /// a frame needs makes garbage. Use it from one thread at a time.</summary>
  public sealed class Client : IDisposable {
    static readonly UIntPtr StatsBytes = (UIntPtr)Marshal.SizeOf<Stats>();
    readonly ClientHandle handle;

    /// <exception cref="TidewaterException">The ticket cannot be used.</exception>
    public Client(string ticket, Multipath multipath = Multipath.Auto) {
      handle = Native.Open<ClientHandle>(Native.tw_client_open, ticket, multipath);
      MatchInfo info;
      Native.tw_client_info(handle, out info);
      Info = info;
    }

    public MatchInfo Info { get; }
    public long NextCallNs => Native.tw_client_next_call_ns(handle);

    public Stats Stats {
      get {
        Stats stats;
        Native.tw_client_get_stats_sized(handle, out stats, StatsBytes);
        return stats;
      }
    }

    public MatchBuild Build {
      get {
        MatchBuild build;
        Native.tw_client_get_build(handle, out build);
        return build;
      }
    }

    /// <summary>Before the first Update. If it returns false, that closes with WrongBuild.</summary>
    public bool Understand(string game, uint oldest, uint newest) {
      return Native.tw_client_understand(handle, Native.Utf8(game), oldest, newest) != 0;
    }

    public void Update(long nowNs) => Native.tw_client_update(handle, nowNs);
    public uint TickToStamp(long nowNs) => Native.tw_client_tick_to_stamp(handle, nowNs);
    public bool Screen(long nowNs, out Screen screen) => Native.tw_client_screen(handle, nowNs, out screen) !=
                                                         0;
    public void SetFrameRate(uint framesPerS) => Native.tw_client_set_frame_rate(handle, framesPerS);
    public void Leave() => Native.tw_client_leave(handle);
    public void Dispose() => handle.Dispose();

    public bool Poll(out ClientEvent next) {
      Native.Event lent;
      bool found = Native.tw_client_poll(handle, out lent) != 0;
      next = found ? new ClientEvent(ref lent, handle) : default(ClientEvent);
      return found;
    }

    /// <summary>Sends the first `size` bytes as the input for a tick.</summary>
    public SubmitStatus Submit(long nowNs, uint tick, byte[] bytes, int size, IfLate ifLate, out uint seq) =>
        Native.tw_client_submit(handle, nowNs, tick, bytes, Checked(bytes, size), ifLate, out seq);

    public SubmitStatus Command(byte[] bytes, int size, out uint number) =>
        Native.tw_client_command(handle, bytes, Checked(bytes, size), out number);

    /// <param name="predict">The game's function: from its native module, or from
    /// Marshal.GetFunctionPointerForDelegate.</param>
    public IntPtr Predict(IntPtr predict) => Native.tw_client_predict(handle, predict);

    /// <param name="game">What tw_game_entry of the game's native module returns.</param>
    /// <exception cref="TidewaterException">It cannot be the match's game.</exception>
    public void UseWorld(IntPtr game) {
      var error = new byte[Native.ErrorBytes];
      if (Native.tw_client_use_world(handle, game, error) == 0)
        throw new TidewaterException(Native.Text(error));
    }

    public void SetInputDelay(uint ticks) => Native.tw_client_set_input_delay(handle, ticks);
    public bool World(long nowNs, out WholeWorld world) {
      return Native.tw_client_world(handle, nowNs, out world) != 0;
    }

    /// <summary>Copies a view out of the library, into an array of at least Info.ViewBytes.</summary>
    public void CopyView(IntPtr view, byte[] into) => Marshal.Copy(view, into, 0, (int)Info.ViewBytes);

    static uint Checked(byte[] bytes, int size) {
      if (bytes == null) throw new ArgumentNullException(nameof(bytes));
      if (size < 0 || size > bytes.Length) throw new ArgumentOutOfRangeException(nameof(size));
      return (uint)size;
    }
  }

}
