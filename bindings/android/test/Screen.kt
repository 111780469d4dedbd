import android.content.Context
import android.content.Intent
import android.net.Uri
import androidx.media3.common.C
import androidx.media3.common.MediaItem
import androidx.media3.common.PlaybackException
import androidx.media3.common.Player
import androidx.media3.exoplayer.ExoPlayer
import androidx.media3.exoplayer.Renderer
import androidx.media3.exoplayer.source.DefaultMediaSourceFactory
import androidx.media3.test.utils.FakeRenderer
import java.time.Duration
import org.junit.Test
import org.junit.runner.RunWith
import org.robolectric.Robolectric
import org.robolectric.RobolectricTestRunner
import org.robolectric.RuntimeEnvironment
import org.robolectric.annotation.Config
import org.robolectric.shadows.ShadowLooper
import swarmcast.PlayerRecovery
import swarmcast.Playlist
import swarmcast.SwarmcastPlayback
import swarmcast.ViewerOptions

private val video = FakeRenderer(C.TRACK_TYPE_VIDEO)
private val audio = FakeRenderer(C.TRACK_TYPE_AUDIO)

private fun say(text: String) = System.err.println("exoplayer: $text")

/** Media3's own networking, playlists, extractors and timing, with its default settings. Samples are counted, and not decoded. */
private fun countingPlayer(context: Context): ExoPlayer {
    val sources = DefaultMediaSourceFactory(context).setDrmSessionManagerProvider { KeysAtHand }
    val builder = ExoPlayer.Builder(context, { _, _, _, _, _ -> arrayOf<Renderer>(video, audio) })
    val player = builder.setMediaSourceFactory(sources).setUsePlatformDiagnostics(false).build()
    player.addListener(object : Player.Listener {
        override fun onPlaybackStateChanged(state: Int) = say(listOf("idle", "buffering", "ready", "ended")[state - 1])
        override fun onPlayerError(error: PlaybackException) = say("FATAL ${error.errorCodeName} ${error.cause}")
    })
    return player
}

class CountingActivity : WatchActivity() {
    override val player by lazy { countingPlayer(this) }
}

/** Plays for a time, and says what happens. `scripts/exoplayer.sh` runs it, and the tests in Rust judge what it says. */
@RunWith(RobolectricTestRunner::class)
@Config(sdk = [34], manifest = Config.NONE)
class Screen {
    @Test
    fun watch() {
        val (address, playlist) = System.getProperty("address")!! to System.getProperty("playlist")
        when {
            !address.startsWith("swarmcast:") -> bare(address)
            playlist == null -> example(address)
            else -> proxied(address, Playlist(playlist, mediaRoot = System.getProperty("mediaRoot")))
        }
    }

    /** It plays the [address] if that is one, and then each that is typed. Any other line stops it. */
    private fun bare(address: String) {
        val player = countingPlayer(RuntimeEnvironment.getApplication()).apply { play() }
        if (System.getProperty("recovers") != null) player.addListener(PlayerRecovery(player))
        val obey = { line: String ->
            player.stop()
            if (line.startsWith("http")) player.apply { setMediaItem(MediaItem.fromUri(line)) }.prepare()
        }
        obey(address)
        keepTime(obey) { "" }
    }

    private fun example(link: String) {
        val controller = Robolectric.buildActivity(CountingActivity::class.java, Intent(Intent.ACTION_VIEW, Uri.parse(link))).setup()
        val activity = controller.get()
        val commands = mapOf(
            "stop" to { controller.pause().stop() },
            "start" to { controller.restart().resume() },
            "pause" to activity.player::pause,
            "play" to activity.player::play,
        )
        keepTime({ commands.getValue(it)() }) { "${activity.playback.viewer?.stats()}" }
    }

    private fun proxied(link: String, playlist: Playlist) {
        val context = RuntimeEnvironment.getApplication()
        // Robolectric's network is a metered one.
        val options = ViewerOptions(metered = true, uploadWhenMetered = true, playlist = playlist)
        val playback = SwarmcastPlayback(context, countingPlayer(context).apply { play() }, link, options)
        keepTime({}) { "${playback.viewer?.stats()}" }
    }

    /** Robolectric's clock stands still, so this moves it along with the real one. It has [obey] take each line that is typed. */
    private fun keepTime(obey: (String) -> Unit, details: () -> String) {
        val (began, keyboard) = System.nanoTime() to System.`in`.bufferedReader()
        var movedMs = 0L
        while (movedMs < 1000L * Integer.getInteger("seconds")!!) {
            Thread.sleep(5)
            val nowMs = (System.nanoTime() - began) / 1_000_000
            ShadowLooper.shadowMainLooper().idleFor(Duration.ofMillis(nowMs - movedMs))
            if (keyboard.ready()) obey(keyboard.readLine())
            if (nowMs / 1000 > movedMs / 1000) {
                val counts = "pictures=${video.sampleBufferReadCount} sound=${audio.sampleBufferReadCount}"
                say("${nowMs / 1000} s $counts keySessions=${KeysAtHand.sessions} ${details()}")
            }
            movedMs = nowMs
        }
    }
}
