package swarmcast

import android.os.Handler
import androidx.media3.common.PlaybackException
import androidx.media3.common.Player

/**
 * Prepares [player] again at the live edge after a failed load, while [isWanted]. [SwarmcastPlayback] has one.
 * Add one yourself, as a listener, to a player of an origin's own HLS, which would otherwise stop when it is refused.
 */
class PlayerRecovery @JvmOverloads constructor(
    private val player: Player,
    private val isWanted: () -> Boolean = { true },
) : Player.Listener {
    override fun onPlayerError(error: PlaybackException) {
        // Media3 numbers its errors by kind: 1000s for timeouts and the live window, 2000s for loads, and 3000s for parsing.
        if (error.errorCode !in 1000 until 4000) return
        Handler(player.applicationLooper).postDelayed({ if (player.playerError === error && isWanted()) prepare() }, PAUSE_MS)
    }

    private fun prepare() {
        player.seekToDefaultPosition()
        player.prepare()
    }

    private companion object {
        const val PAUSE_MS = 1_000L
    }
}
