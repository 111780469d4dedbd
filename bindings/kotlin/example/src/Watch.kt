import swarmcast.SwarmcastException
import swarmcast.Viewer
import swarmcast.ViewerListener
import swarmcast.ViewerOptions
import swarmcast.ViewerState

/** Prints an address for a player, and then obeys what is typed, as an app would obey its system. */
fun main(arguments: Array<String>) {
    val listener = object : ViewerListener {
        override fun onState(state: ViewerState) = System.err.println(state::class.simpleName)
    }
    val viewer = try {
        // No other viewer sees this one's address until the user agrees.
        Viewer(arguments[0], ViewerOptions(metered = false, peers = false), listener)
    } catch (error: SwarmcastException) {
        System.err.println("error: ${error.message}")
        kotlin.system.exitProcess(1)
    }
    viewer.use {
        System.err.println("Play ${viewer.hlsUrl()}")
        for (line in generateSequence(::readlnOrNull)) when (line) {
            "agree" -> viewer.setPeers(true)
            "decline" -> viewer.setPeers(false)
            "pause" -> viewer.pause()
            "resume" -> viewer.resume()
            "cellular" -> viewer.networkChanged(metered = true)
            "wifi" -> viewer.networkChanged(metered = false)
            else -> System.err.println(viewer.stats())
        }
    }
}
