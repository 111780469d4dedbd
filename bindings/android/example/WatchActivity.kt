import android.app.Activity
import android.view.SurfaceView
import androidx.media3.exoplayer.ExoPlayer
import swarmcast.SwarmcastPlayback

open class WatchActivity : Activity() {
    open val player by lazy { ExoPlayer.Builder(this).build() }
    lateinit var playback: SwarmcastPlayback
    override fun onStart() = super.onStart().also {
        setContentView(SurfaceView(this).also(player::setVideoSurfaceView))
        playback = SwarmcastPlayback(this, player.apply { play() }, link = intent.dataString!!)
    }
    override fun onStop() = super.onStop().also { playback.close() }
    override fun onDestroy() = super.onDestroy().also { player.release() }
}
