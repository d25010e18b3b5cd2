// The C functions of tidewater/client.h and tidewater/spectator.h, and the handles that own their objects.
using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Tidewater {

  /// <summary>A ticket or a game could not be used. The message says why, in words for a developer.</summary>
  public sealed class TidewaterException : Exception {
    internal TidewaterException(string message) : base(message) {}
  }

  abstract class Handle : SafeHandle {
    protected Handle() : base(IntPtr.Zero, true) {}
    public override bool IsInvalid => handle == IntPtr.Zero;
  }

  sealed class ClientHandle : Handle {
    protected override bool ReleaseHandle() {
      Native.tw_client_close(handle);
      return true;
    }
  }

  sealed class SpectatorHandle : Handle {
    protected override bool ReleaseHandle() {
      Native.tw_spectator_close(handle);
      return true;
    }
  }

  sealed class PingHandle : Handle {
    protected override bool ReleaseHandle() {
      Native.tw_ping_close(handle);
      return true;
    }
  }

  static class Native {
    const string Library = "tidewater_client";
    public const int ErrorBytes = 200;

    [StructLayout(LayoutKind.Sequential)]
    public struct Options {
      public IntPtr Ticket, Transport, Seed;
      public Multipath Multipath;
      public int FixedLeadUs;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct SiteRtt {
      public IntPtr Site;
      public int RttUs;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Joined {
      public uint NextSeq, FirstTick;
      public IntPtr EarlierVerdicts;
      public uint EarlierVerdictCount, NextCommand;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Closed {
      public CloseCause Cause;
      public IntPtr Message;
      public EndReason Reason;
      public uint FinalTick;
      public IntPtr Outcome;
    }

    [StructLayout(LayoutKind.Explicit)]
    public struct Event {
      const int Member = 16;

      [FieldOffset(0)]
      public EventKind Kind;
      [FieldOffset(8)]
      public long ArrivedNs;
      [FieldOffset(Member)]
      public Joined Joined;
      [FieldOffset(Member)]
      public Frame Frame;
      [FieldOffset(Member)]
      public Confirmed Confirmed;
      [FieldOffset(Member)]
      public Verdict Verdict;
      [FieldOffset(Member)]
      public MatchEvent Match;
      [FieldOffset(Member)]
      public Gap Gap;
      [FieldOffset(Member)]
      public Lead Lead;
      [FieldOffset(Member)]
      public Closed Closed;
      [FieldOffset(Member)]
      public CommandVerdict Command;
      [FieldOffset(Member)]
      public IntPtr NoWayIn;
    }

    public delegate T Opener<T>(ref Options options, byte[] error);

    public static T Open<T>(Opener<T> open, string ticket, Multipath multipath)
        where T : Handle {
      if (ticket == null) throw new ArgumentNullException(nameof(ticket));
      var text = GCHandle.Alloc(Utf8(ticket), GCHandleType.Pinned);
      try {
        var options = new Options { Ticket = text.AddrOfPinnedObject(), Multipath = multipath };
        var error = new byte[ErrorBytes];
        T handle = open(ref options, error);
        if (handle.IsInvalid) throw new TidewaterException(Text(error));
        return handle;
      } finally {
        text.Free();
      }
    }

    public static byte[] Utf8(string text) => text == null ? null : Encoding.UTF8.GetBytes(text + '\0');

    public static string Text(byte[] utf8) => Encoding.UTF8.GetString(utf8, 0, Array.IndexOf(utf8, (byte)0));

    public static string Text(IntPtr utf8) {
      if (utf8 == IntPtr.Zero) return null;
      int size = 0;
      while (Marshal.ReadByte(utf8, size) != 0) ++size;
      var bytes = new byte[size];
      Marshal.Copy(utf8, bytes, 0, size);
      return Encoding.UTF8.GetString(bytes);
    }

    [DllImport(Library)]
    public static extern ClientHandle tw_client_open(ref Options options, byte[] error);
    [DllImport(Library)]
    public static extern void tw_client_close(IntPtr client);
    [DllImport(Library)]
    public static extern void tw_client_get_build(ClientHandle client, out MatchBuild build);
    [DllImport(Library)]
    public static extern int tw_client_understand(ClientHandle client, byte[] game, uint oldest, uint newest);
    [DllImport(Library)]
    public static extern void tw_client_info(ClientHandle client, out MatchInfo info);
    [DllImport(Library)]
    public static extern void tw_client_update(ClientHandle client, long nowNs);
    [DllImport(Library)]
    public static extern long tw_client_next_call_ns(ClientHandle client);
    [DllImport(Library)]
    public static extern void tw_client_set_frame_rate(ClientHandle client, uint framesPerS);
    [DllImport(Library)]
    public static extern void tw_client_leave(ClientHandle client);
    [DllImport(Library)]
    public static extern uint tw_client_tick_to_stamp(ClientHandle client, long nowNs);
    [DllImport(Library)]
    public static extern SubmitStatus tw_client_submit(ClientHandle client, long nowNs, uint tick,
                                                       byte[] bytes, uint size, IfLate ifLate, out uint seq);
    [DllImport(Library)]
    public static extern SubmitStatus tw_client_command(ClientHandle client, byte[] bytes, uint size,
                                                        out uint number);
    [DllImport(Library)]
    public static extern int tw_client_poll(ClientHandle client, out Event next);
    [DllImport(Library)]
    public static extern int tw_client_screen(ClientHandle client, long nowNs, out Screen screen);
    [DllImport(Library)]
    public static extern IntPtr tw_client_predict(ClientHandle client, IntPtr predict);
    [DllImport(Library)]
    public static extern int tw_client_use_world(ClientHandle client, IntPtr game, byte[] error);
    [DllImport(Library)]
    public static extern void tw_client_set_input_delay(ClientHandle client, uint ticks);
    [DllImport(Library)]
    public static extern int tw_client_world(ClientHandle client, long nowNs, out WholeWorld world);
    [DllImport(Library)]
    public static extern void tw_client_get_stats_sized(ClientHandle client, out Stats stats, UIntPtr size);

    [DllImport(Library)]
    public static extern SpectatorHandle tw_spectator_open(ref Options options, byte[] error);
    [DllImport(Library)]
    public static extern void tw_spectator_close(IntPtr spectator);
    [DllImport(Library)]
    public static extern void tw_spectator_get_build(SpectatorHandle spectator, out MatchBuild build);
    [DllImport(Library)]
    public static extern int tw_spectator_understand(SpectatorHandle spectator, byte[] game, uint oldest,
                                                     uint newest);
    [DllImport(Library)]
    public static extern void tw_spectator_update(SpectatorHandle spectator, long nowNs);
    [DllImport(Library)]
    public static extern int tw_spectator_poll(SpectatorHandle spectator, out Event next);
    [DllImport(Library)]
    public static extern int tw_spectator_screen(SpectatorHandle spectator, long nowNs, out Screen screen);
    [DllImport(Library)]
    public static extern void tw_spectator_get_status(SpectatorHandle spectator, out SpectatorStatus status);

    [DllImport(Library)]
    public static extern PingHandle tw_ping_open(ref Options options, byte[] error);
    [DllImport(Library)]
    public static extern void tw_ping_close(IntPtr ping);
    [DllImport(Library)]
    public static extern int tw_ping_update(PingHandle ping, long nowNs);
    [DllImport(Library)]
    public static extern IntPtr tw_ping_sites(PingHandle ping, out uint count);
  }

}
